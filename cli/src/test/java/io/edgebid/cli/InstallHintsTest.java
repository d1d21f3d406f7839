package io.edgebid.cli;

import static io.edgebid.testing.Prerequisites.requireProgram;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs bin/toolchain.sh on a mock machine that has no JDK and no Maven. */
class InstallHintsTest {
    /** With no candidate, apt-cache prints nothing, as it does for an unknown package. */
    private static final String SCRIPT = """
            set -euo pipefail
            source ../bin/toolchain.sh
            candidate=$2
            find_jdk() { false; }
            command() { false; }
            apt-cache() { [[ -z $candidate ]] || printf '%s:\\n  Installed: (none)\\n  Candidate: %s\\n' "$2" "$candidate"; }
            "$1"
            """;

    @ParameterizedTest
    @CsvSource(textBlock = """
            require_jdk,   '',                 false, https://adoptium.net
            require_jdk,   (none),             false, https://adoptium.net
            require_jdk,   25.0.1+8-1~deb13u1, true,  https://adoptium.net
            require_maven, 3.6.3-5,            false, https://maven.apache.org
            require_maven, 3.8.7-1,            true,  https://maven.apache.org
            """)
    void suggestsAptOnlyIfItOffersASuitableVersion(String function, String candidate, boolean expectsApt, String url)
            throws Exception {
        requireProgram("dpkg");
        Process process = new ProcessBuilder("bash", "-c", SCRIPT, "bash", function, candidate)
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).isOne();
        assertThat(output.contains("apt install")).as(output).isEqualTo(expectsApt);
        assertThat(output).contains(url);
    }
}
