package io.edgebid.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFilesTest {
    @Test
    void keepsOldSecretUntilNewOneIsWritten(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("token");
        SecretFiles.writeSecret(file, "old");

        String unpairedSurrogate = "\uD800";
        assertThatIOException().isThrownBy(() -> SecretFiles.writeSecret(file, unpairedSurrogate));
        assertThat(SecretFiles.readSecret(file)).isEqualTo("old");

        SecretFiles.writeSecret(file, "new");
        assertThat(SecretFiles.readSecret(file)).isEqualTo("new");
    }
}
