package io.edgebid.node.executor.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.api.json.Json;
import io.edgebid.node.config.SecretFiles;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretReferencesTest {
    @TempDir
    Path directory;

    @Test
    void redactsTheValuesThatItResolved() throws Exception {
        SecretFiles.writeSecret(directory.resolve("gate"), "hunter2\r\n");
        SecretReferences secrets = new SecretReferences(directory);

        String url = secrets.resolveReferences("rtsp://admin:{secret:gate}@camera");

        assertThat(url).isEqualTo("rtsp://admin:hunter2@camera");
        assertThat(secrets.redactSecrets("cannot open " + url))
                .isEqualTo("cannot open rtsp://admin:{secret:gate}@camera");
    }

    @Test
    void redactsEachLineOfAValueAlsoInTheProcessInput() throws Exception {
        SecretFiles.writeSecret(
                directory.resolve("key"), "{\r\n  \"id\": \"hunter2\",\r\n\r\n  hunter\r\n  hunter22\r\n}");
        SecretReferences secrets = new SecretReferences(directory);

        String value = secrets.resolveReferences("{secret:key}");

        assertThat(value.lines().map(secrets::redactSecrets).map(String::strip))
                .containsExactly("{", "{secret:key}", "", "{secret:key}", "{secret:key}", "}");
        assertThat(secrets.redactSecrets(Json.toText(value))).doesNotContain("hunter");
    }

    @Test
    void redactsAValueWhoseEndWasCutOff() throws Exception {
        SecretFiles.writeSecret(directory.resolve("key"), "0123456789".repeat(1000));
        SecretReferences secrets = new SecretReferences(directory);

        String line = secrets.resolveReferences("token {secret:key}").substring(0, 8192);

        assertThat(secrets.redactSecrets(line)).isEqualTo("token {secret:key}");
    }

    @Test
    void redactsParametersInEachEscapedForm() throws Exception {
        SecretFiles.writeSecret(directory.resolve("key"), "sésame");
        SecretReferences secrets = new SecretReferences(directory);
        String parameters = secrets.resolveReferences("{\"password\": \"hunter2\\né\",\n \"key\": \"{secret:key}\"}");
        String json = Json.toText(parameters);

        assertThat(List.of(json, json.replace("é", "\\u00e9"), Json.toText(json)))
                .map(text -> secrets.redactSecretsAndParameters("got " + text + " at 0")
                        .replaceAll("[\\\\\"]", ""))
                .containsOnly("got {parameters} at 0");
        assertThat(parameters.lines().map(secrets::redactSecretsAndParameters).map(String::strip))
                .containsOnly("{parameters}");
        assertThat(secrets.redactSecrets("got s\\u00e9same, C:\\temp\\")).isEqualTo("got {secret:key}, C:\\temp\\");
    }

    @Test
    void redactsASecretWhoseBytesAreEscaped() throws Exception {
        SecretFiles.writeSecret(directory.resolve("key"), "portão-é");
        SecretReferences secrets = new SecretReferences(directory);
        secrets.resolveReferences("{secret:key}");

        assertThat(List.of(
                        "port\\xc3\\xa3o-\\xc3\\xa9",
                        "port\\xe3o-\\xe9",
                        "port\\303\\243o-\\303\\251",
                        "port\\U000000e3o-\\u00e9"))
                .map(text -> secrets.redactSecrets("got " + text + " at 0"))
                .containsOnly("got {secret:key} at 0");
    }

    @Test
    void readsOnlyPrivateFilesOfTheDirectoryItself() throws Exception {
        SecretFiles.writePublic(directory.resolve("public"), "value");
        SecretReferences secrets = new SecretReferences(directory);

        assertThat(secrets.resolveReferences("{secret:../key} {secret:..}")).isEqualTo("{secret:../key} {secret:..}");
        assertThatThrownBy(() -> secrets.resolveReferences("{secret:public}")).hasMessageContaining("chmod 600");
    }
}
