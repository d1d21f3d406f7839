package io.edgebid.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the numbers that decide behavior few, named and explained (journal/constants.md). */
class ConstantsTest {
    /** The count that has been reached. The goal is 130, so lower this with each removal. */
    private static final int MAX_CONSTANT_COUNT = 335;

    private static final Pattern DECLARATION =
            Pattern.compile("(?<javadocEnd>\\*/\\s+)?(?:(?:public|private|static|final) )*"
                    + "\\b(?:byte|short|int|long|float|double) (?<name>[A-Z][A-Z0-9_]*) =[^;]*;");
    private static final Pattern STRING_OR_COMMENT =
            Pattern.compile("\"(?:\\\\.|[^\"\\\\])*+\"|/\\*.*?\\*/|//[^\n]*", Pattern.DOTALL);
    private static final Pattern HASH_OR_MIB_IDIOM = Pattern.compile("\\b31 \\*|\\* 31\\b|(?<=\\)) << 20\\b");
    private static final Pattern LITERAL = Pattern.compile("(?<![\\w.])\\d[\\w.]*");

    @Test
    void constantCountDoesNotGrow() throws IOException {
        int constantCount = scanSources(ConstantsTest::findConstants).size();

        assertThat(constantCount).isPositive().isLessThanOrEqualTo(MAX_CONSTANT_COUNT);
    }

    @Test
    void everyConstantHasJavadoc() throws IOException {
        assertThat(scanSources(ConstantsTest::findUndocumentedConstants)).isEmpty();
    }

    @Test
    void everyLiteralOtherThanZeroOneAndTwoIsNamed() throws IOException {
        assertThat(scanSources(ConstantsTest::findUnnamedLiterals))
                .as("only the unit conversions of Timing may use powers of ten")
                .allMatch(finding -> finding.matches("Timing.java: 1([0_.]+|e\\d)"));
    }

    @Test
    void scansFindInterfaceFieldsAndLiteralsInsideObjects() {
        String source = """
                /** Takes 5 ms. */
                private static final long DELAY = fromMillis(5);
                int STEP = 16;
                static final List<Double> SHARES = List.of(0.5, 2.5);
                int scale(int count) { return log("7", 2 * count + 40); } // 9
                """;

        assertThat(findConstants(source)).containsExactly("DELAY", "STEP");
        assertThat(findUndocumentedConstants(source)).containsExactly("STEP");
        assertThat(findUnnamedLiterals(source)).containsExactly("0.5", "2.5", "40");
    }

    private static Stream<String> findConstants(String source) {
        return DECLARATION.matcher(source).results().map(match -> match.group("name"));
    }

    private static Stream<String> findUndocumentedConstants(String source) {
        return DECLARATION
                .matcher(source)
                .results()
                .filter(match -> match.group("javadocEnd") == null)
                .map(match -> match.group("name"));
    }

    private static Stream<String> findUnnamedLiterals(String source) {
        String code = source;
        for (Pattern ignored : List.of(STRING_OR_COMMENT, DECLARATION, HASH_OR_MIB_IDIOM)) {
            code = ignored.matcher(code).replaceAll("");
        }
        return LITERAL.matcher(code)
                .results()
                .map(MatchResult::group)
                .filter(literal -> !literal.matches("[012](L|\\.0)?"));
    }

    private static List<String> scanSources(Function<String, Stream<String>> scanner) throws IOException {
        List<String> findings = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(Path.of("src/main/java"))) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                scanner.apply(Files.readString(path)).forEach(found -> findings.add(path.getFileName() + ": " + found));
            }
        }
        return findings;
    }
}
