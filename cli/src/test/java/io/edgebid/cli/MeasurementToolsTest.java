package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No module builds these programs, so nothing else notices when a change of an interface breaks them. */
class MeasurementToolsTest {
    @ParameterizedTest
    @ValueSource(strings = {"ColdBurst.java", "GatewayLoad.java"})
    void compiles(String name, @TempDir Path directory) {
        ByteArrayOutputStream errors = new ByteArrayOutputStream();

        int exitCode = ToolProvider.getSystemJavaCompiler()
                .run(null, null, errors, "-proc:none", "-d", directory.toString(), "../tools/measure/" + name);

        assertThat(exitCode).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    }
}
