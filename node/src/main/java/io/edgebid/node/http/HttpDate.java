package io.edgebid.node.http;

import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;

/** The value of the {@code Date} header, which is formatted once a second instead of for each response. */
record HttpDate(long epochSecond, AsciiString text) {
    private static volatile HttpDate latest = new HttpDate(-1, AsciiString.EMPTY_STRING);

    static AsciiString getCurrentText() {
        long epochSecond = System.currentTimeMillis() / 1_000;
        HttpDate date = latest;
        if (date.epochSecond != epochSecond) {
            String text = DateFormatter.format(Date.from(Instant.ofEpochSecond(epochSecond)));
            date = new HttpDate(epochSecond, new AsciiString(text));
            latest = date;
        }
        return date.text;
    }
}
