package io.edgebid.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonTest {
    enum Mode {
        READ_ONLY,
        WRITE
    }

    record Sample(
            int slotCount, @Nullable Mode mode, @Nullable List<Child> children) {
        Sample {
            if (slotCount < 0) {
                throw new IllegalArgumentException("slot_count must not be negative");
            }
        }

        public boolean isEmpty() {
            return slotCount == 0;
        }
    }

    record Child(String name) {}

    @TempDir
    Path directory;

    private static Sample parseSample(String text) {
        return Json.parse(text.getBytes(UTF_8), Sample.class, "body");
    }

    @Test
    void acceptsEquivalentSpellings() {
        assertThat(parseSample("\uFEFF{\"slot_count\": 4.0,\r\n\r\n\"mode\": \"Read_Only\"}"))
                .isEqualTo(new Sample(4, Mode.READ_ONLY, null));
    }

    @ParameterizedTest
    @CsvSource({"4.00, 4", "4.0000, 4", "4096.000, 4096", "0.000, 0", "4e3, 4000"})
    void acceptsDecimalsThatCannotHaveAThousandsSeparator(String text, int expected) {
        assertThat(parseSample("{\"slot_count\": " + text + "}").slotCount()).isEqualTo(expected);
    }

    @Test
    void writesOnlyNonNullComponents() {
        assertThat(Json.toText(new Sample(4, Mode.READ_ONLY, null)))
                .isEqualTo("{\"slot_count\":4,\"mode\":\"read_only\"}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"slot_count": 4.5}                      | slot_count: must be a whole number of at most 2147483647, got 4.5
            {"slot_count": 8.000}                    | slot_count: 8.000 is ambiguous: write 8 or 8000
            {"slot_count": 128.000}                  | write 128 or 128000
            {"slot_count": 131.072}                  | write 131072
            {"slot_count": 1, "children": [{"name": 12}]}  | children[0].name: must be a string, so quote it: "12"
            {"slot_count": 1, "children": [{"name": 1.10}]} | so quote it: "1.10"
            {"slot_count": 1, "children": [{"name": true}]} | so quote it: "true"
            {"slot_count": 2147483648}               | got 2147483648
            {"slot_count": 1e999999999}              | must be a whole number
            {"slot_count": "4"}                      | slot_count: must be a whole number, got "4"
            {"slot_count": -1}                       | line 1: slot_count must not be negative
            {"slot_count": null}                     | slot_count: must not be null
            {}                                       | slot_count: required key is missing
            {"slot_count": 1, "slots": 1}            | slots: unknown key; expected one of [children, mode, slot_count]
            {"slot_count": 1, "slot_count": 2}       | Duplicate field 'slot_count'
            {"slot_count": 1, "mode": "x"}           | mode: must be one of [read_only, write], got "x"
            {"slot_count": 1, "mode": 1}             | mode: must be one of
            {"slot_count": 1, "children": [{}]}      | children[0].name: required key is missing
            {"slot_count": 1, "children": [null]}    | children[0]: must not be null
            {"slot_count": 1, "children": 3}         | children: must be an array
            {"slot_count": 1} {}                     | unexpected content after the first value
            {"slot_count": 1                         | unexpected end of input
            null                                     | expected an object, got null
            []                                       | must be an object
            ``                                       | got no content
            """)
    void namesCauseOfInvalidInput(String text, String expectedMessage) {
        assertThatThrownBy(() -> parseSample(text))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith("body")
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void limitsNestingDepth() {
        assertThatThrownBy(() -> Json.parse("[".repeat(100).getBytes(UTF_8), Object.class, "body"))
                .hasMessageContaining("nesting depth (33) exceeds the maximum allowed (32)");
    }

    @Test
    void roundTripsCompressedLines() {
        Path file = directory.resolve("new/samples.jsonl.gz");
        List<Sample> expected =
                List.of(new Sample(1, null, List.of(new Child("é".repeat(9000)))), new Sample(2, Mode.WRITE, null));
        JsonFiles.writeLines(file, expected);
        List<Sample> actual = new ArrayList<>();
        JsonFiles.forEachLine(file, Sample.class, actual::add);
        assertThat(actual).isEqualTo(expected);
    }

    @Test
    void countsBlankLinesInLineNumbers() throws IOException {
        Path file = Files.writeString(directory.resolve("a.jsonl"), "\uFEFF{\"slot_count\":1}\r\n \r\n{}\r\n");
        assertThatThrownBy(() -> JsonFiles.forEachLine(file, Sample.class, _ -> {}))
                .hasMessage(file + ", line 3: slot_count: required key is missing");
    }

    @Test
    void limitsLineLength() throws IOException {
        Path file = Files.writeString(directory.resolve("a.jsonl"), " ".repeat(2 * JsonFiles.MAX_LINE_BYTES));
        assertThatThrownBy(() -> JsonFiles.readLog(file, Sample.class)).hasMessageContaining("line 1: a line must be");
    }

    @Test
    void ignoresOnlyTornLastLineOfLog() throws IOException {
        String content = "{\"slot_count\":1,\"added\":true}\n{\"slot_c";
        Path file = Files.writeString(directory.resolve("a.jsonl"), content);
        assertThat(JsonFiles.readLog(file, Sample.class)).containsExactly(new Sample(1, null, null));

        Files.writeString(file, content + "\n");
        assertThatThrownBy(() -> JsonFiles.readLog(file, Sample.class)).hasMessageContaining("line 2");
    }

    @Test
    void namesMissingFile() {
        Path file = directory.resolve("missing.json");
        assertThatThrownBy(() -> JsonFiles.read(file, Sample.class)).hasMessage(file + ": no such file");
    }
}
