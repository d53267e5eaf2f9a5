// Package club is a web page with no server: a shared list that works offline, a directory with search, and an account.
// Its members need not trust each other, since voters enforce what each may do. `ringcohort dev` serves it.
//
// To host it elsewhere, serve these files, with the npm package's dist folder beside them as "ringcohort".
package club

import "embed"

// Files are the pages and their scripts.
//
//go:embed *.html *.css *.js
var Files embed.FS
