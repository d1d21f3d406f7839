package io.edgebid.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.core.model.ModelVersions;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ModelSourcesTest {
    private static final String SHA256 = "a".repeat(64);

    @ParameterizedTest
    @CsvSource({
        "https://host.example/models/a, true",
        "https://host.example/models-b/a, false",
        "https://host.example.other/models/a, false",
        "http://host.example/models/a, false"
    })
    void trustsOnlyWholeSegments(String url, boolean expectedTrust) {
        List<String> sources = List.of(new Artifact(url + "?key=a..b", SHA256, "/weights").getSource());

        assertThat(ModelVersions.findUntrusted(sources, List.of("https://host.example/models"))
                        .isEmpty())
                .isEqualTo(expectedTrust);
    }

    @ParameterizedTest
    @CsvSource({
        "https://host.example/models/../a, /w",
        "https://host.example/models/%2E%2E/a, /w",
        "https://host.example@other.example/a, /w",
        "file:///weights, /w",
        "https://host.example/a, /w/../x",
        "https://host.example/a, /proc/w",
        "https://host.example/a, /.edgebid/state",
        "https://host.example/a, w"
    })
    void rejectsAnArtifactThatLeavesItsDirectory(String url, String path) {
        assertThatThrownBy(() -> new Artifact(url, SHA256, path)).isInstanceOf(IllegalArgumentException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "registry.example/detector:latest",
                "team/detector@sha256:DIGEST",
                "registry.example/team/../detector@sha256:DIGEST"
            })
    void rejectsAnImageWithoutARegistryAndADigest(String image) {
        assertThatThrownBy(() -> ImageReference.parse(image.replace("DIGEST", SHA256)))
                .hasMessageStartingWith("image must be REGISTRY/");
    }
}
