package io.edgebid.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProcessTextTest {
    @Test
    void hidesOnlyTheEndOfEachFailure() {
        String json = """
                {"id":"a; its last line: ü","last_failure":"status 1; its last line: \\"é\\\\","detail":"the model server reported: %s","reason":"x"}""".formatted("x".repeat(100_000));

        assertThat(ProcessText.hideInJson(json.getBytes(UTF_8))).asString(UTF_8).isEqualTo("""
                {"id":"a; its last line: ü","last_failure":"status 1; its last line: (needs an operator token)",\
                "detail":"the model server reported: (needs an operator token)","reason":"x"}""");
    }
}
