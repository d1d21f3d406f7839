package io.edgebid.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** A raw socket, which can send what an HTTP client library would reject. */
final class TestConnection implements AutoCloseable {
    static final String AUTHORIZATION = "Authorization: Bearer secret\r\n";

    record Response(int status, Map<String, String> headers, String body) {}

    private final Socket tcpSocket = new SplittingSocket();
    private final Socket socket;
    private final BufferedReader reader;
    private int splitIndex;

    TestConnection(SocketAddress address, SSLContext tls) throws IOException {
        tcpSocket.connect(address);
        socket = tls == null
                ? tcpSocket
                : tls.getSocketFactory().createSocket(tcpSocket, null, 0, /* autoClose= */ false);
        socket.setSoTimeout(30_000);
        reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    }

    static String formatRequest(String methodAndPath, String body, String... headers) {
        StringBuilder text = new StringBuilder(methodAndPath + " HTTP/1.1\r\n" + AUTHORIZATION);
        for (String header : headers) {
            text.append(header).append("\r\n");
        }
        return text + "Content-Length: " + body.getBytes(UTF_8).length + "\r\n\r\n" + body;
    }

    TestConnection sendText(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return this;
    }

    /** With TLS, this sends {@code close_notify} and no FIN. */
    TestConnection shutdownOutput() throws IOException {
        socket.shutdownOutput();
        return this;
    }

    /** Sends each later write, such as a TLS record, as two segments with a pause between them. */
    TestConnection splitWritesAt(int index) {
        splitIndex = index;
        return this;
    }

    /** In TLS 1.3, a second handshake is a key update. */
    void updateTlsKey() throws IOException {
        ((SSLSocket) socket).startHandshake();
    }

    void shutdownTcpOutput() throws IOException {
        tcpSocket.shutdownOutput();
    }

    Response readHead() throws IOException {
        int status = Integer.parseInt(reader.readLine().substring(9, 12));
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String line = reader.readLine(); !line.isEmpty(); line = reader.readLine()) {
            String[] nameAndValue = line.split(": ", 2);
            headers.put(nameAndValue[0], nameAndValue[1]);
        }
        return new Response(status, headers, "");
    }

    Response readResponse() throws IOException {
        Response head = readHead();
        if (head.headers().containsKey("Content-Length")) {
            return new Response(
                    head.status(),
                    head.headers(),
                    readText(Integer.parseInt(head.headers().get("Content-Length"))));
        }
        StringBuilder body = new StringBuilder();
        for (String chunk = readChunk(); !chunk.isEmpty(); chunk = readChunk()) {
            body.append(chunk);
        }
        return new Response(head.status(), head.headers(), body.toString());
    }

    String readChunk() throws IOException {
        String sizeLine = reader.readLine();
        if (sizeLine == null) {
            throw new EOFException();
        }
        String chunk = readText(Integer.parseInt(sizeLine, 16));
        reader.readLine();
        return chunk;
    }

    private String readText(int byteCount) throws IOException {
        byte[] bytes = new byte[byteCount];
        for (int index = 0; index < byteCount; index++) {
            int value = reader.read();
            if (value < 0) {
                throw new EOFException();
            }
            bytes[index] = (byte) value;
        }
        return new String(bytes, UTF_8);
    }

    boolean isAtEndOfStream() throws IOException {
        return reader.read() < 0;
    }

    @Override
    public void close() throws IOException {
        socket.close();
        tcpSocket.close();
    }

    private final class SplittingSocket extends Socket {
        @Override
        public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    int firstLength = Math.min(splitIndex, length);
                    if (firstLength > 0) {
                        setTcpNoDelay(true);
                        out.write(bytes, offset, firstLength);
                        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
                    }
                    out.write(bytes, offset + firstLength, length - firstLength);
                }
            };
        }
    }
}
