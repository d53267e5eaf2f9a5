package backup

import (
	"bufio"
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
)

// An export's first and last lines end with a checksum of all its lines, so that losing either end
// shows. It is spelt in tabs and spaces, which JSON ignores: a line or a member of its own would
// break programs that read exports, the last release's import among them.

// markBytes is a tab, and then a tab or a space for each bit.
const markBytes = 1 + 32

// checksum is the CRC-32 of lines with nothing round their JSON but a newline.
type checksum uint32

func (c *checksum) add(line []byte) {
	*c = checksum(crc32.Update(crc32.Update(uint32(*c), crc32.IEEETable, line), crc32.IEEETable, []byte{'\n'}))
}

func (c checksum) mark() string {
	return strings.NewReplacer("0", " ", "1", "\t").Replace(fmt.Sprintf("1%032b", uint32(c)))
}

func tailOf(line []byte) []byte { return line[len(bytes.TrimRight(line, " \t")):] }

// markOf gives the mark that a line ends with, or "".
func markOf(line []byte) string {
	tail := tailOf(line)
	if len(tail) != markBytes || tail[0] != '\t' {
		return ""
	}
	return string(tail)
}

// writeChecked goes through the lines twice.
func writeChecked(out io.Writer, eachLine func(visit func(line []byte)) error) error {
	var sum checksum
	total, written := 0, 0
	if err := eachLine(func(line []byte) { sum.add(line); total++ }); err != nil {
		return err
	}
	buffered := bufio.NewWriter(out) // it keeps its first error for Flush
	err := eachLine(func(line []byte) {
		written++
		_, _ = buffered.Write(line)
		if written == 1 || written == total {
			_, _ = buffered.WriteString(sum.mark())
		}
		_ = buffered.WriteByte('\n')
	})
	if err != nil {
		return err
	}
	return buffered.Flush()
}
