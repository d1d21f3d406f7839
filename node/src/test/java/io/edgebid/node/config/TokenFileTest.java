package io.edgebid.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.edgebid.node.config.TokenFile.Entry;
import io.edgebid.node.config.TokenFile.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenFileTest {
    /** Of "abc", from FIPS 180-2. */
    private static final String DIGEST = "BA7816BF8F01CFEA414140DE5DAE2223B00361A396177A9CB410FF61F20015AD";

    private static final String TOKEN = "f00d1234f00d1234f00d1234";

    private Path file;

    @BeforeEach
    void chooseFile(@TempDir Path directory) {
        file = directory.resolve("tokens.json");
    }

    @Test
    void readsFileAsAnEditorSavesIt() throws IOException {
        SecretFiles.writeSecret(
                file,
                "\uFEFF{\"version\": 1.0,\r\n\r\n\"tokens\": [{\"role\": \"READ_ONLY\", \"sha256\": \"" + DIGEST
                        + "\"}]}\r\n");

        assertThat(TokenFile.read(file).tokens()).containsExactly(Entry.of(Role.READ_ONLY, "abc"));
    }

    @Test
    void storesNoTokenAndRequiresPrivateFile() throws IOException {
        TokenFile.ofOperator(TOKEN).write(file);
        assertThat(TokenFile.read(file)).isEqualTo(TokenFile.ofOperator(TOKEN));
        assertThat(file).content().doesNotContain(TOKEN);

        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw----"));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> TokenFile.read(file))
                .withMessageContaining("chmod 600");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TOKEN | JSON object
            {"version": 2, "keys": []} | version
            {"version": 1, "tokens": []} | number of tokens
            {"version": 1, "tokens": [{"role": "operator", "sha256": "TOKEN"}]} | 64 hexadecimal
            {"version": 1, "tokens": [{"role": "operator", "token": "TOKEN"}]} | line 1
            {"version": 1, "tokens": [{"role": "owner", "sha256": "DIGEST"}]} | read_only
            {"version": 1, "tokens": [{"role": "operator", "sha256": "DIGEST"}, {"role": "read_only", "sha256": "DIGEST"}]} | twice
            """)
    void rejectsInvalidFileWithoutRepeatingAToken(String content, String expectedMessage) throws IOException {
        SecretFiles.writeSecret(file, content.replace("TOKEN", TOKEN).replace("DIGEST", DIGEST));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> TokenFile.read(file))
                .withMessageContainingAll("tokens.json", expectedMessage)
                .withMessageNotContaining("f00d");
    }
}
