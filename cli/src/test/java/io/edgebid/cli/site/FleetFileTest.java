package io.edgebid.cli.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.api.TaskSubmission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FleetFileTest {
    private static final String TEXT = """
            version: 1
            defaults:
              site: harbor
              kind: camera
              model: detector
              accelerator_slots: 1
              memory_mib: 256
              uplink_mbps: 4
              latency_limit_ms: 100
            tasks:
              - id: café
                allowed_districts: [docks]
                priority: 3
            """;

    @TempDir
    Path directory;

    @Test
    void fileFromAnotherEditorGivesTheSameTasks() throws IOException {
        String text = "\uFEFF"
                + TEXT.replace("camera", "Camera").replace("256", "256.0").replace("\n", "\r\n\r\n");

        assertThat(readTasks(text)).isEqualTo(readTasks(TEXT));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            café        | cafe\u0301   | 11 | composed accents
            café        | 'café\u00A0' | 11 | invisible character
            café        | '\u200Bcafé' | 11 | invisible character
            [docks]     | ''           | 12 | allowed_districts: has no value
            harbor      | Harbor       | 3  | defaults: site must be a site of the city
            256         | -1           | 7  | defaults: memory_mib must be from 0
            priority: 3 | priority: 10 | 13 | tasks[0]: priority must be from 0
            priority: 3 | duration_s: 3.600     | 13 | duration_s: 3.600 is ambiguous
            100         | 1.000                 | 9  | latency_limit_ms: 1.000 is ambiguous
            priority: 3 | parameters: !Pa55word | 13 | quote a text that starts with !
            priority: 3 | parameters: ! word    | 13 | quote a text that starts with !
            priority: 3 | parameters: &key word | 13 | quote a text that starts with &
            """)
    void namesFileLineAndCause(String original, String replacement, int expectedLine, String expectedCause) {
        assertThatThrownBy(() -> readTasks(TEXT.replace(original, replacement)))
                .hasMessageContainingAll("fleet.yaml, line " + expectedLine + ": ", expectedCause);
    }

    @Test
    void acceptsTheUnambiguousSpellings() throws IOException {
        TaskSubmission task = readTasks(TEXT + "    duration_s: 3.6000\n    parameters: !!str 12\n")
                .get("harbor")
                .get("café");

        assertThat(task.durationS()).isEqualTo(3.6);
        assertThat(task.parameters()).isEqualTo("12");
    }

    @Test
    void readsThreeDecimalsWithoutAFinalZeroAsAFraction() throws IOException {
        TaskSubmission task =
                readTasks(TEXT + "    duration_s: 12.345\n").get("harbor").get("café");

        assertThat(task.durationS()).isEqualTo(12.345);
    }

    @Test
    void namesANoBreakSpaceAfterAKey() {
        assertThatThrownBy(() -> readTasks("version:\u00A01\ntasks:\u00A0[]\n")).hasMessageContaining("no-break space");
    }

    private Map<String, Map<String, TaskSubmission>> readTasks(String text) throws IOException {
        return FleetFile.readTasks(Files.writeString(directory.resolve("fleet.yaml"), text), "harbor"::equals, null);
    }
}
