// A store that speaks the load's share of Redis's protocol, with a goroutine for each connection.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"runtime"
	"sync"
	"time"
)

var (
	lock   sync.Mutex
	values = map[string]string{}
)

func main() {
	every := flag.Duration("collect-every", 100*time.Millisecond, "0 leaves it to the runtime")
	flag.Parse()
	listener, err := net.Listen("tcp", ":6379")
	if err != nil {
		log.Fatal(err)
	}
	// A light load would never start the collector, which stops goroutines with signals.
	go func() {
		for range time.Tick(*every) {
			runtime.GC()
		}
	}()
	for {
		connection, err := listener.Accept()
		if err != nil {
			log.Fatal(err)
		}
		go serve(connection)
	}
}

func serve(connection net.Conn) {
	defer connection.Close()
	input := bufio.NewReader(connection)
	for {
		var count, length int
		if _, err := fmt.Fscanf(input, "*%d\n", &count); err != nil {
			return
		}
		words := make([]string, count)
		for at := range words {
			fmt.Fscanf(input, "$%d\n", &length)
			word := make([]byte, length+2)
			io.ReadFull(input, word)
			words[at] = string(word[:length])
		}
		io.WriteString(connection, answer(words))
	}
}

func answer(words []string) string {
	lock.Lock()
	defer lock.Unlock()
	switch words[0] {
	case "PING":
		return "+PONG\r\n"
	case "ECHO":
		return bulk(words[1])
	case "GET":
		return bulk(values[words[1]])
	case "SET", "MSET":
		old := values[words[1]]
		for at := 1; at+1 < len(words); at += 2 {
			values[words[at]] = words[at+1]
		}
		if words[len(words)-1] == "GET" {
			return bulk(old)
		}
		return "+OK\r\n"
	}
	return "-ERR unknown command\r\n"
}

func bulk(value string) string {
	if value == "" {
		return "$-1\r\n"
	}
	return fmt.Sprintf("$%d\r\n%s\r\n", len(value), value)
}
