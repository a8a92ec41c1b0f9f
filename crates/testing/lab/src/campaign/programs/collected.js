// A store that speaks the load's share of Redis's protocol, on a runtime with a moving garbage collector,
// a JIT compiler and helper threads.

const values = new Map();

function bulk(value) {
  return value === undefined ? "$-1\r\n" : `$${value.length}\r\n${value}\r\n`;
}

function answer([command, ...words]) {
  switch (command) {
    case "PING":
      return "+PONG\r\n";
    case "ECHO":
      return bulk(words[0]);
    case "GET":
      return bulk(values.get(words[0]));
    case "MSET":
      for (let at = 0; at < words.length; at += 2) values.set(words[at], words[at + 1]);
      return "+OK\r\n";
    case "SET": {
      const old = values.get(words[0]);
      values.set(words[0], words[1]);
      return words[2] === "GET" ? bulk(old) : "+OK\r\n";
    }
    default:
      return "-ERR unknown command\r\n";
  }
}

// The command at the start of `input` and its length in bytes, if all of it is there.
function parse(input) {
  let at = 0;
  const number = () => {
    const end = input.indexOf("\r\n", at);
    const value = end < 0 ? NaN : Number(input.toString("latin1", at + 1, end));
    at = end + 2;
    return value;
  };
  const count = number();
  const words = [];
  while (words.length < count) {
    const length = number();
    if (!(at + length + 2 <= input.length)) return null;
    words.push(input.toString("latin1", at, at + length));
    at += length + 2;
  }
  return words.length > 0 ? { words, length: at } : null;
}

require("net")
  .createServer({ noDelay: true }, (socket) => {
    let input = Buffer.alloc(0);
    // An impatient client resets its connection, and an error that nobody listens for ends the program.
    socket.on("error", (error) => {
      if (!["ECONNRESET", "EPIPE"].includes(error.code)) throw error;
    });
    socket.on("data", (bytes) => {
      input = Buffer.concat([input, bytes]);
      for (let command; (command = parse(input)); input = input.subarray(command.length)) {
        socket.write(answer(command.words), "latin1");
      }
    });
  })
  .listen(6379, "0.0.0.0");
