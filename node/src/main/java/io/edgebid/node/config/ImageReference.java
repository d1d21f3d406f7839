package io.edgebid.node.config;

import io.edgebid.api.Hosts;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An image in a registry, such as {@code registry.example.com/vision/detector@sha256:...}. Its tag, if it has one, is ignored. */
public record ImageReference(String registry, String repository, String sha256) {
    private static final Pattern SYNTAX = Pattern.compile(
            "([a-z0-9][a-z0-9.-]*(?::\\d{1,5})?)/([a-z0-9][a-z0-9._/-]{0,254})(?::\\w[\\w.-]{0,127})?@sha256:([0-9a-f]{64})");

    public static ImageReference parse(String text) {
        Matcher match = SYNTAX.matcher(text);
        // Any other first part would be a repository at Docker Hub.
        if (!match.matches()
                || !match.group(1).matches("localhost|.*[.:].*")
                || text.contains("..")
                || text.contains("//")) {
            throw new IllegalArgumentException(
                    "image must be REGISTRY/REPOSITORY@sha256:DIGEST, with 64 hexadecimal digits, got " + text
                            + "; 'skopeo inspect docker://IMAGE' shows the digest of a tag");
        }
        return new ImageReference(match.group(1), match.group(2), match.group(3));
    }

    /** Returns what {@code trusted_sources} must include. */
    public String getSource() {
        return registry + "/" + repository;
    }

    public boolean isLoopback() {
        return Hosts.isLoopback(registry.replaceFirst(":.*", ""));
    }
}
