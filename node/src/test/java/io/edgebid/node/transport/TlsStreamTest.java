package io.edgebid.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.core.model.NodeId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TlsStreamTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final TlsStream.Buffers buffers = new TlsStream.Buffers();

    @TempDir
    Path directory;

    private Endpoint client;
    private Endpoint server;

    @ParameterizedTest
    @CsvSource({"JDK, 3", "JDK, 40000", "OPENSSL, 3", "OPENSSL, 40000"})
    void deliversEveryByteHoweverTheRecordsAreSplit(SslProvider provider, int maxSegmentBytes) throws IOException {
        connectEndpoints(provider, maxSegmentBytes);
        byte[] expected = new byte[40_000];
        random.nextBytes(expected);
        List<byte[]> messages = List.of(Arrays.copyOf(expected, 7), Arrays.copyOfRange(expected, 7, expected.length));

        client.stream.writeMessages(messages);
        server.stream.writeMessages(messages);
        exchangeRecords(maxSegmentBytes);

        assertThat(server.received.toByteArray()).isEqualTo(expected);
        assertThat(client.received.toByteArray()).isEqualTo(expected);
    }

    @ParameterizedTest
    @EnumSource(names = {"JDK", "OPENSSL"})
    void rejectsAModifiedRecord(SslProvider provider) throws IOException {
        connectEndpoints(provider, 1000);
        client.stream.writeMessages(List.of(new byte[100]));
        byte[] record = client.takeOutput();
        record[50] ^= 1;

        assertThatThrownBy(() -> server.stream.readRecords(ByteBuffer.wrap(record)))
                .isInstanceOf(SSLException.class);
        assertThat(server.received.size()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"JDK", "OPENSSL"})
    void tellsThePeerThatItCloses(SslProvider provider) throws IOException {
        connectEndpoints(provider, 1000);

        client.stream.close();
        exchangeRecords(1000);

        assertThat(server.closedByPeer).isTrue();
    }

    private void connectEndpoints(SslProvider provider, int maxSegmentBytes) throws IOException {
        Path certificate = directory.resolve("certificate");
        Path key = directory.resolve("key");
        TestNetwork.AUTHORITY
                .issueCertificate(new NodeId("a", 0), "127.0.0.1", 0)
                .writeFiles(certificate, key);
        server = new Endpoint(
                SslContextBuilder.forServer(certificate.toFile(), key.toFile()).sslProvider(provider));
        client = new Endpoint(SslContextBuilder.forClient()
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                .sslProvider(provider));
        server.stream.startHandshake();
        client.stream.startHandshake();
        exchangeRecords(maxSegmentBytes);
        assertThat(List.of(client.handshakeCount, server.handshakeCount)).containsOnly(1);
    }

    private void exchangeRecords(int maxSegmentBytes) throws SSLException {
        while (!client.channel.outboundMessages().isEmpty()
                || !server.channel.outboundMessages().isEmpty()) {
            deliverBytes(client.takeOutput(), server, maxSegmentBytes);
            deliverBytes(server.takeOutput(), client, maxSegmentBytes);
        }
    }

    private void deliverBytes(byte[] bytes, Endpoint target, int maxSegmentBytes) throws SSLException {
        for (int offset = 0; offset < bytes.length; ) {
            int length = 1 + random.nextInt(Math.min(maxSegmentBytes, bytes.length - offset));
            target.stream.readRecords(buffers.getReadBuffer()
                    .clear()
                    .writeBytes(bytes, offset, length)
                    .nioBuffer());
            offset += length;
        }
    }

    private final class Endpoint implements TlsStream.Listener {
        final EmbeddedChannel channel = new EmbeddedChannel();
        final ByteArrayOutputStream received = new ByteArrayOutputStream();
        final TlsStream stream;
        int handshakeCount;
        boolean closedByPeer;

        Endpoint(SslContextBuilder context) throws SSLException {
            stream = new TlsStream(
                    context.protocols("TLSv1.3").build().newEngine(channel.alloc()), channel, buffers, this);
        }

        byte[] takeOutput() {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            channel.outboundMessages().forEach(record -> output.writeBytes(ByteBufUtil.getBytes((ByteBuf) record)));
            channel.releaseOutbound();
            return output.toByteArray();
        }

        @Override
        public void onHandshakeCompleted() {
            handshakeCount++;
        }

        @Override
        public void onPlaintext(ByteBuffer plaintext) {
            while (plaintext.hasRemaining()) {
                received.write(plaintext.get());
            }
        }

        @Override
        public void onClosedByPeer() {
            closedByPeer = true;
        }
    }
}
