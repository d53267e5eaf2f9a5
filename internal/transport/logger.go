package transport

// Logger is as much of a *slog.Logger as a Loop uses. That package would add to a web page's download.
type Logger interface {
	Debug(message string, fields ...any)
	Warn(message string, fields ...any)
	Error(message string, fields ...any)
}

type noLog struct{}

func (noLog) Debug(string, ...any) {}
func (noLog) Warn(string, ...any)  {}
func (noLog) Error(string, ...any) {}
