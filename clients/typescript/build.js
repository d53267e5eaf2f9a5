// Builds all of dist/ that tsc does not: the Go client as WebAssembly, and Go's own loader for it.
import { execFileSync } from "node:child_process";
import { copyFileSync, mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";

const go = (...words) => execFileSync("go", words, { env: { ...process.env, GOOS: "js", GOARCH: "wasm" }, encoding: "utf8" }).trim();

rmSync("dist", { recursive: true, force: true });
mkdirSync("dist");

// Inlining adds a seventh to the download, so only the packages in which the time goes have it.
const inlined = ["runtime", "internal/...", "math/bits", "encoding/binary", "crypto/...", "golang.org/x/crypto/...", "github.com/oasisprotocol/...", "unicode/...", "github.com/lanternfield/ringcohort/internal/local"];
go("build", "-trimpath", "-ldflags=-s -w", "-gcflags=all=-l", ...inlined.map((name) => `-gcflags=${name}=`), "-o", "dist/ringcohort.wasm", "../../cmd/ringcohort-wasm");

// The loader would add `fs`, `process` and `Go` to the page's globals, so it gets a global object of its own.
const root = go("env", "GOROOT");
const loader = readFileSync(`${root}/lib/wasm/wasm_exec.js`, "utf8");
writeFileSync("dist/go.js", `export function newGo(globalThis) {\n${loader}\nconst fs = globalThis.fs;\nreturn new globalThis.Go();\n}\n`);

copyFileSync("../../LICENSE", "dist/LICENSE");
