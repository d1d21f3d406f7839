package io.edgebid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ArgumentEncodingTest {
    @Test
    void encodedReplacementCharacterIsAccepted() throws IOException {
        assertThat(cancelTask("caf\\357\\277\\275"))
                .contains("absent-directory")
                .doesNotContain("is not valid");
    }

    @Test
    void undecodableByteIsRejected() throws IOException {
        assertThat(cancelTask("caf\\351")).contains("argument 2 is not valid UTF-8");
    }

    /** A shell passes the bytes, which a Java string cannot hold. Returns the command's output. */
    private static String cancelTask(String escapedId) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        "sh",
                        "-c",
                        "exec \"$0\" \"$1\" cancel \"$(printf \"$2\")\" --dir absent-directory --site a",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        Main.class.getName(),
                        escapedId)
                .redirectErrorStream(true);
        builder.environment().put("LC_ALL", "C.UTF-8");
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return new String(builder.start().getInputStream().readAllBytes(), UTF_8);
    }
}
