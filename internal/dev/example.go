package dev

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/lanternfield/ringcohort/examples/club"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
)

const (
	examplePath = "/example/"
	// examplePolicy runs the page's own scripts alone, and makes the browser refuse to parse any string as HTML.
	examplePolicy = "default-src 'self'; img-src data:; script-src 'self' 'wasm-unsafe-eval'; connect-src 'self' https: ws:; require-trusted-types-for 'script'"
)

// packageTypes leaves out JSON, so that a device's file is never served, wherever it was saved.
var packageTypes = []string{".js", ".wasm"}

// withExample serves the club's pages, and the npm package, in front of a gateway. The pages reach the ring by the peers' doors.
func withExample(gateway http.Handler) http.Handler {
	pages := http.StripPrefix(examplePath, http.FileServerFS(club.Files))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, examplePath) {
			gateway.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Security-Policy", examplePolicy)
		switch name, ofPackage := strings.CutPrefix(r.URL.Path, examplePath+"ringcohort/"); {
		case findPackage() == "":
			http.Error(w, howToBuild(), http.StatusNotFound)
		case !ofPackage:
			pages.ServeHTTP(w, r)
		case slices.Contains(packageTypes, filepath.Ext(name)):
			http.ServeFileFS(w, r, os.DirFS(findPackage()), name)
		default:
			http.NotFound(w, r)
		}
	})
}

// source is the clone that this program was built from, or empty if that is not known or has gone.
func source() string {
	_, file, _, _ := runtime.Caller(0)
	if root := filepath.Join(file, "../../.."); filepath.IsAbs(root) && jsonfile.Exists(filepath.Join(root, ".git")) {
		return root
	}
	return ""
}

func howToBuild() string {
	if source() != "" {
		return fmt.Sprintf("The page needs the npm package, which this builds: npm ci --prefix %s", filepath.Join(source(), "clients", "typescript"))
	}
	return "The page needs the npm package. Build it in a clone, as docs/apps/browser.md says, and `npm install` it here."
}

// findPackage looks for the built package, in a clone or as installed: above the working directory, this program and its source.
func findPackage() string {
	working, _ := os.Getwd()
	program, _ := os.Executable()
	for _, dir := range []string{working, program, source()} {
		for below := ""; dir != below; below, dir = dir, filepath.Dir(dir) {
			for _, place := range []string{"clients/typescript/dist", "node_modules/ringcohort/dist"} {
				if jsonfile.Exists(filepath.Join(dir, place, "local.js")) {
					return filepath.Join(dir, place)
				}
			}
		}
	}
	return ""
}
