# The feedback of overload
