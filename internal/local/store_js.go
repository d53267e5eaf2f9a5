package local

import (
	"errors"
	"syscall/js"

	"github.com/lanternfield/ringcohort/internal/nap"
)

// scriptStore is the Store that clients/typescript/src/store.ts describes: IndexedDB in a page, and files under Node.
type scriptStore struct {
	script js.Value
	nudged nap.Bell
	nudge  js.Func
}

// OpenStore keeps a copy wherever the script does.
func OpenStore(dir, name string) (Store, error) {
	s := &scriptStore{nudged: nap.NewBell()}
	s.nudge = js.FuncOf(func(js.Value, []js.Value) any { s.nudged.Ring(); return nil })
	var err error
	if s.script, err = await(js.Global().Get("bridge").Call("store", dir, name, s.nudge)); err != nil {
		s.nudge.Release()
		return nil, storeFailure(err)
	}
	return s, nil
}

func await(promise js.Value) (value js.Value, err error) {
	settled := make(chan struct{})
	kept := js.FuncOf(func(_ js.Value, a []js.Value) any { value = a[0]; close(settled); return nil })
	broken := js.FuncOf(func(_ js.Value, a []js.Value) any {
		err = errors.New(a[0].Call("toString").String())
		close(settled)
		return nil
	})
	defer kept.Release()
	defer broken.Release()
	promise.Call("then", kept, broken)
	<-settled
	return value, err
}

func (s *scriptStore) Read(after uint64) ([]Record, error) {
	found, err := await(s.script.Call("read", after))
	if err != nil {
		return nil, err
	}
	records := make([]Record, found.Length())
	for i := range records {
		record := found.Index(i)
		records[i] = Record{uint64(record.Index(0).Float()), make([]byte, record.Index(1).Length())}
		js.CopyBytesToGo(records[i].Data, record.Index(1))
	}
	return records, nil
}

func (s *scriptStore) Append(last uint64, r Record, replaces bool) (bool, error) {
	data := js.Global().Get("Uint8Array").New(len(r.Data))
	js.CopyBytesToJS(data, r.Data)
	appended, err := await(s.script.Call("append", last, r.Number, data, replaces))
	return err == nil && appended.Bool(), err
}

func (s *scriptStore) Nudged() <-chan struct{} { return s.nudged }

func (s *scriptStore) Close() {
	s.script.Call("close")
	s.nudge.Release()
}

// Erase removes a copy's records.
func Erase(dir, name string) error {
	store, err := OpenStore(dir, name)
	if err != nil {
		return err
	}
	defer store.Close()
	_, err = await(store.(*scriptStore).script.Call("erase"))
	return storeFailure(err)
}
