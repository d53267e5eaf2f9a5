package mobile

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// Client reads and writes an app's keys. An error's message begins with its code, as in "not_found: …".
type Client struct{ db *ringcohort.Client }

// Open takes the text of a device's file, so that it can live in the phone's key store. Live peers and cohorts
// are remembered at memoryPath, unless that is empty.
func Open(deviceFile, memoryPath string) (*Client, error) {
	return open(deviceFile, ringcohort.Remember(memoryPath))
}

// OpenWithTimeout is Open with another timeout for each request than 5 s, for a line that is too slow to carry a value in that time.
func OpenWithTimeout(deviceFile, memoryPath string, timeoutMillis int32) (*Client, error) {
	return open(deviceFile, ringcohort.Remember(memoryPath), ringcohort.Timeout(time.Duration(timeoutMillis)*time.Millisecond))
}

func open(deviceFile string, options ...ringcohort.Option) (*Client, error) {
	app, err := client.ParseApp([]byte(deviceFile))
	if err != nil {
		return nil, coded(err)
	}
	db, err := ringcohort.Connect(app, options...)
	if err != nil {
		return nil, coded(err)
	}
	return &Client{db}, nil
}

// Get gives a value as it is, a counter in decimal, or a list or collection as a JSON array.
func (c *Client) Get(key string) ([]byte, error) {
	got, err := c.db.Get(context.Background(), key)
	if err != nil {
		return nil, coded(err)
	}
	body, _ := txnjson.Raw(got)
	return body, nil
}

// Tail gives the newest 1 to 1,000 items of a list or collection, with their ids, as the JSON result of a get.
func (c *Client) Tail(key string, last int) (string, error) {
	got, err := c.db.Tail(context.Background(), key, last)
	if err != nil {
		return "", coded(err)
	}
	result, err := json.Marshal(txnjson.Got("", got))
	return string(result), err
}

// Insert adds an entry to a collection. Transact has paging, trims and caps.
func (c *Client) Insert(key string, entry []byte) error {
	_, err := c.db.Insert(context.Background(), key, entry)
	return coded(err)
}

// Put sets a value.
func (c *Client) Put(key string, value []byte) error {
	_, err := c.db.Put(context.Background(), key, value)
	return coded(err)
}

// PutFor sets a value that expires after so many milliseconds. Transact has the rest of expiry.
func (c *Client) PutFor(key string, value []byte, ttlMillis int64) error {
	ttl, err := txnjson.TTLOf(ttlMillis)
	if err == nil {
		_, err = c.db.Put(context.Background(), key, value, ringcohort.TTL(ttl))
	}
	return coded(err)
}

// NewRequestID draws an id for Transact that carries its date, so that no retry, however late, applies twice.
func (c *Client) NewRequestID() (string, error) {
	id, err := c.db.NewRequestID(context.Background())
	return id, coded(err)
}

// Transact runs a transaction in the HTTP API's JSON. Give a write a request id, and retry it with the same.
func (c *Client) Transact(transaction, requestID string) (string, error) {
	txn, err := txnjson.ReadTxn(strings.NewReader(transaction))
	if err != nil {
		return "", coded(err)
	}
	txn.RequestID = requestID
	reply, err := c.db.Do(context.Background(), txn)
	if err != nil {
		return "", coded(err)
	}
	results, err := json.Marshal(txnjson.ReplyTo(txn, reply))
	return string(results), err
}

// Close ends the client's connections.
func (c *Client) Close() error { return coded(c.db.Close()) }

// coded puts the code in the message, which is all of an error that reaches Java or Swift.
func coded(err error) error {
	if err == nil {
		return nil
	}
	problem := txnjson.ProblemOf(err)
	return fmt.Errorf("%s: %s", problem.Code, problem.Message())
}
