# R1122: Redis scripts could store wrong values

**Fixed.** With no error, `a, b = b, a` left both the same, `ARGV[1] + 0` read `010` as 8, `string.format('%.2f', ARGV[1])` gave `%!f(string=5)`, and `upper` spoilt bytes that are not UTF-8. `x = f(x)` lost a function's last parameter.

**Concerns** apps.

All were the interpreter's, which [our own evaluator](../exact-scripts.md) has replaced. `TestScriptsComputeWhatRedisDoes` compares them, and 2,000 random assignments, with a real Redis.

Arithmetic now takes a call for each operand, so a script does less of it in its 100 ms. One known difference is left: `string.find` with an empty pattern ignores its starting place.
