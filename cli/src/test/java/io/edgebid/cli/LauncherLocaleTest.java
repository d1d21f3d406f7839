package io.edgebid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs bin/edgebid as an installed copy, whose JVM only prints its settings. */
@EnabledOnOs(OS.LINUX)
class LauncherLocaleTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"LANG=C", "LANG=C.UTF-8", "LANG=xx_XX.UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
    void argumentsAreUtf8UnlessAnInstalledLocaleHasAnotherEncoding(String variables) throws Exception {
        Path bin = Files.createDirectory(directory.resolve("bin"));
        for (String name : List.of("edgebid", "toolchain.sh")) {
            Files.copy(Path.of("../bin", name), bin.resolve(name), COPY_ATTRIBUTES);
        }
        Files.createFile(directory.resolve("edgebid.jar"));
        ProcessBuilder builder = new ProcessBuilder("env").redirectErrorStream(true);
        builder.command().addAll(List.of(variables.split(" ")));
        builder.command().add(bin.resolve("edgebid").toString());
        builder.environment().keySet().removeIf(name -> name.startsWith("LC_"));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("EDGEBID_JAVA_OPTIONS", "-XshowSettings:properties -version");

        assertThat(new String(builder.start().getInputStream().readAllBytes(), UTF_8))
                .contains("sun.jnu.encoding = UTF-8");
    }
}
