package ringcohort_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/lanternfield/ringcohort"
)

// In the examples, appFile is the path of an app's file, such as .ring/app.json.

func Example() {
	db, err := ringcohort.Open(appFile)
	if err != nil {
		log.Fatal(err)
	}
	defer db.Close()
	ctx := context.Background()

	if _, err := db.Put(ctx, "member/ada", []byte("Ada"), ringcohort.IfVersion(0)); err != nil {
		log.Fatal(err)
	}
	ada, _ := db.Get(ctx, "member/ada")
	fmt.Printf("%s\n", ada.Value)

	_, err = db.Get(ctx, "member/bo")
	fmt.Println(errors.Is(err, ringcohort.ErrNotFound))
	// Output:
	// Ada
	// true
}

func ExampleClient_Local() {
	db, _ := ringcohort.Open(appFile)
	defer db.Close()
	dir, _ := os.MkdirTemp("", "copies")
	defer os.RemoveAll(dir)
	shop, err := db.Local("shop", dir)
	if err != nil {
		log.Fatal(err)
	}
	defer shop.Close()

	// Neither call needs a signal.
	_, _ = shop.Put("{shop}milk", []byte(`{"name": "Milk"}`))
	page, _ := shop.Find(ringcohort.Query{Where: []ringcohort.Match{ringcohort.Contains("mil", "name")}})
	fmt.Println(page.Entries[0].Key)

	err = shop.Sync(context.Background())
	status, _ := shop.Status()
	fmt.Println(err, status.Waiting, len(status.Clashes))
	// Output:
	// {shop}milk
	// <nil> 0 0
}

func ExampleClient_Add() {
	db, _ := ringcohort.Open(appFile)
	defer db.Close()

	// Ten seats are for sale, and two parties want six each.
	for range 2 {
		_, err := db.Add(context.Background(), "seats sold", 6, ringcohort.Max(10))
		fmt.Println(errors.Is(err, ringcohort.ErrCheckFailed))
	}
	// Output:
	// false
	// true
}

func ExampleClient_Transfer() {
	db, _ := ringcohort.Open(appFile)
	defer db.Close()
	ctx := context.Background()
	_, _ = db.Add(ctx, "ada", 50)
	_, _ = db.Add(ctx, "bo", 0)

	// A request id makes a retry safe: this moves 30 once.
	for range 2 {
		_, err := db.Transfer(ctx, "ada", "bo", 30, ringcohort.RequestID("invoice 17"))
		fmt.Println(err)
	}
	_, err := db.Transfer(ctx, "ada", "bo", 30)
	fmt.Println(errors.Is(err, ringcohort.ErrCheckFailed))

	both, _ := db.Do(ctx, ringcohort.Txn{Ops: []ringcohort.Op{
		{Kind: ringcohort.OpGet, Key: "ada"},
		{Kind: ringcohort.OpGet, Key: "bo"},
	}})
	fmt.Println(both.Results[0].Number, both.Results[1].Number)
	// Output:
	// <nil>
	// <nil>
	// true
	// 20 30
}

func ExampleClient_List() {
	db, _ := ringcohort.Open(appFile)
	defer db.Close()
	ctx := context.Background()
	_, _ = db.Append(ctx, "{kitchen}shopping", []byte("milk"))

	page, _ := db.List(ctx, "kitchen", "", 0)
	for _, entry := range page.Entries {
		fmt.Println(entry.Key, entry.Kind, entry.Number)
	}
	// Output: {kitchen}shopping list 1
}

func ExampleClient_Watch() {
	db, _ := ringcohort.Open(appFile)
	defer db.Close()
	ctx := context.Background()

	for door, err := range db.Watch(ctx, "door") {
		fmt.Printf("%v %q %v\n", door.Found, door.Value, err)
		if door.Found {
			break
		}
		_, _ = db.Put(ctx, "door", []byte("open"))
	}
	// Output:
	// false "" <nil>
	// true "open" <nil>
}

func ExampleVerifyReceipt() {
	app, _ := ringcohort.LoadApp(appFile)
	db, _ := ringcohort.Connect(app)
	defer db.Close()
	written, _ := db.Put(context.Background(), "minutes", []byte("carried"))
	file, _ := json.Marshal(written.Receipt)

	proved, err := ringcohort.VerifyReceipt(app, file)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s %s %s\n", proved.Ops[0].Kind, proved.Ops[0].Key, proved.Ops[0].Value)
	// Output: put minutes carried
}
