package io.edgebid.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.node.config.TokenFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CloseNotifyDelayHandlerTest {
    /** The JDK's TLS client cannot choose its padding, so the record only has the header and the size of an alert. */
    @ParameterizedTest
    @ValueSource(ints = {19, 35, 272, 4_096})
    void recordOfAnySizeStaysIncompleteUntilTheResponseIsWritten(int payloadBytes) {
        try (TestServer service = new TestServer(ApiServer.Limits.DEFAULT)) {
            EmbeddedChannel channel = new EmbeddedChannel();
            ResponseQueue responses = new ResponseQueue(
                    new ApiServer(TokenFile.ofOperator("secret"), service, ApiServer.Limits.DEFAULT), channel);
            channel.pipeline()
                    .addLast(new CloseNotifyDelayHandler(responses, new InputClock(new StallDetector(), channel)));
            List<Responder> responders = new ArrayList<>();
            responses.addExchange(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"), responders::add);
            ByteBuf tlsRecord = Unpooled.buffer()
                    .writeMedium(0x170303)
                    .writeShort(payloadBytes)
                    .writeZero(payloadBytes);
            int recordBytes = tlsRecord.readableBytes();

            channel.writeInbound(tlsRecord);
            assertThat(countForwardedBytes(channel)).isLessThan(recordBytes);

            responders.getFirst().sendJson(List.of());
            channel.runPendingTasks();
            assertThat(countForwardedBytes(channel)).isEqualTo(recordBytes);
            channel.finishAndReleaseAll();
        }
    }

    private static int countForwardedBytes(EmbeddedChannel channel) {
        return channel.inboundMessages().stream()
                .mapToInt(message -> ((ByteBuf) message).readableBytes())
                .sum();
    }
}
