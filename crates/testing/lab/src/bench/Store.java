// A store that speaks the load's share of Redis's protocol.
// Usage: Store [threads|pool|selector [BYTES OF GARBAGE FOR EACH REQUEST]]

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.*;
import java.net.*;
import java.nio.*;
import java.nio.channels.*;
import java.util.*;
import java.util.concurrent.*;

public class Store {
    static final Map<String, String> values = new ConcurrentHashMap<>();
    // Each piece of garbage lives for a moment, so that the compiler can't leave it out.
    static final byte[][] recent = new byte[1024][];
    static int garbage;

    public static void main(String[] arguments) throws IOException {
        var model = arguments.length > 0 ? arguments[0] : "threads";
        garbage = arguments.length > 1 ? Integer.parseInt(arguments[1]) : 0;
        if (model.equals("pool")) select(Executors.newFixedThreadPool(8));
        if (model.equals("selector")) select(Runnable::run);
        try (var listener = new ServerSocket(6379, 1024)) {
            while (true) {
                var connection = listener.accept();
                new Thread(() -> serve(connection)).start();
            }
        }
    }

    static void serve(Socket connection) {
        try (connection) {
            connection.setTcpNoDelay(true);
            var input = new DataInputStream(new BufferedInputStream(connection.getInputStream()));
            while (true) {
                connection.getOutputStream().write(answer(command(input)).getBytes(ISO_8859_1));
            }
        } catch (IOException closed) {
            return;
        }
    }

    // One thread watches all connections, and has `executor` serve each one that is ready.
    static void select(Executor executor) throws IOException {
        var selector = Selector.open();
        var listener = ServerSocketChannel.open().bind(new InetSocketAddress(6379), 1024);
        listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
        while (true) {
            selector.select();
            for (var key : selector.selectedKeys()) {
                if (key.channel() == listener) {
                    var channel = listener.accept().setOption(StandardSocketOptions.TCP_NODELAY, true);
                    channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, new Session(channel));
                } else {
                    key.interestOps(0);
                    executor.execute(() -> ((Session) key.attachment()).step(key));
                }
            }
            selector.selectedKeys().clear();
        }
    }

    static class Session {
        final SocketChannel channel;
        final Thread watcher = Thread.currentThread();
        ByteBuffer input = ByteBuffer.allocate(4096), output = ByteBuffer.allocate(0);

        Session(SocketChannel channel) {
            this.channel = channel;
        }

        void step(SelectionKey key) {
            try {
                if (!output.hasRemaining()) {
                    if (!input.hasRemaining()) input = ByteBuffer.allocate(2 * input.capacity()).put(input.flip());
                    if (channel.read(input) < 0) {
                        channel.close();
                        return;
                    }
                    output = ByteBuffer.wrap(answerAll().getBytes(ISO_8859_1));
                }
                channel.write(output);
                key.interestOps(output.hasRemaining() ? SelectionKey.OP_WRITE : SelectionKey.OP_READ);
            } catch (IOException reset) {
                key.cancel();
            } finally {
                if (Thread.currentThread() != watcher) key.selector().wakeup();
            }
        }

        String answerAll() throws IOException {
            var unread = new DataInputStream(new ByteArrayInputStream(input.array(), 0, input.flip().limit()));
            var answers = new StringBuilder();
            try {
                for (; input.hasRemaining(); input.position(input.limit() - unread.available())) {
                    answers.append(answer(command(unread)));
                }
            } catch (EOFException incomplete) {
                // The rest comes with a later read.
            }
            input.compact();
            return answers.toString();
        }
    }

    static String[] command(DataInputStream input) throws IOException {
        var words = new String[number(input)];
        for (int at = 0; at < words.length; at++) {
            words[at] = new String(input.readNBytes(number(input)), ISO_8859_1);
            input.skipNBytes(2);
        }
        return words;
    }

    // Reads a line such as "*3" or "$256".
    static int number(DataInputStream input) throws IOException {
        var line = new StringBuilder();
        for (int letter; (letter = input.readUnsignedByte()) != '\n'; ) line.append((char) letter);
        return Integer.parseInt(line.substring(1).trim());
    }

    static String answer(String[] words) {
        var random = ThreadLocalRandom.current();
        for (int made = 0; made < garbage; made += 256) {
            var piece = recent[random.nextInt(recent.length)] = new byte[240];
            ByteBuffer.wrap(piece).putLong(random.nextLong()).putLong(120, System.identityHashCode(words));
        }
        switch (words[0]) {
            case "PING":
                return "+PONG\r\n";
            case "ECHO":
                return bulk(words[1]);
            case "GET":
                return bulk(values.get(words[1]));
            case "SET":
                var old = values.put(words[1], words[2]);
                return words.length > 3 ? bulk(old) : "+OK\r\n";
            case "MSET":
                for (int at = 1; at < words.length; at += 2) values.put(words[at], words[at + 1]);
                return "+OK\r\n";
            default:
                return "-ERR unknown command\r\n";
        }
    }

    static String bulk(String value) {
        return value == null ? "$-1\r\n" : "$" + value.length() + "\r\n" + value + "\r\n";
    }
}
