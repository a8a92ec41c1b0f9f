// A store that speaks the load's share of Redis's protocol, with a thread for each connection.

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.*;
import java.net.*;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;

public class Store {
    static final Map<String, String> values = new ConcurrentHashMap<>();

    public static void main(String[] arguments) throws IOException {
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
                var words = new String[number(input)];
                for (int at = 0; at < words.length; at++) {
                    words[at] = new String(input.readNBytes(number(input)), ISO_8859_1);
                    input.skipNBytes(2);
                }
                connection.getOutputStream().write(answer(words).getBytes(ISO_8859_1));
            }
        } catch (IOException closed) {
            return;
        }
    }

    // Reads a line such as "*3" or "$256".
    static int number(DataInputStream input) throws IOException {
        var line = new StringBuilder();
        for (int letter; (letter = input.readUnsignedByte()) != '\n'; ) line.append((char) letter);
        return Integer.parseInt(line.substring(1).trim());
    }

    static String answer(String[] words) {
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
