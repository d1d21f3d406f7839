package io.edgebid.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.record.RecordBuilder;
import java.util.stream.Stream;

/** The record under test, and the assertion on exactly which rules it breaks. */
abstract class CheckerFixture {
    static final String ORIGIN = RecordBuilder.ORIGIN;
    static final String HOST = RecordBuilder.HOST;
    static final String DISTANT = RecordBuilder.DISTANT;
    static final long END_MS = RecordBuilder.END_MS;

    final RecordBuilder record = new RecordBuilder();

    void assertBrokenRules(Rule... expectedRules) {
        assertThat(Checker.findViolations(record.build()))
                .extracting(Violation::rule)
                .containsExactlyInAnyOrder(expectedRules);
    }

    /** Null stands for no violation. */
    void assertBrokenRule(Rule expectedRule) {
        assertBrokenRules(Stream.ofNullable(expectedRule).toArray(Rule[]::new));
    }

    void assertNoViolation() {
        assertBrokenRules();
    }
}
