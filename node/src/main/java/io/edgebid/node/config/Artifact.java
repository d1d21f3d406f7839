package io.edgebid.node.config;

import java.util.Locale;
import java.util.regex.Pattern;

/** A file, such as a model's weights, that its processes can read at {@code path}. */
public record Artifact(String url, String sha256, String path) {
    /** No user, and no segment that a server could resolve to another directory. */
    private static final Pattern URL =
            Pattern.compile("https?://[\\w.:\\[\\]-]+(?![^?]*(?:\\.\\.|(?i:%2e|%2f|%5c)|\\\\))/[!-~]{1,2000}");

    public Artifact {
        if (!URL.matcher(url).matches()) {
            throw new IllegalArgumentException(
                    "url must be http://HOST/PATH or https://HOST/PATH, in ASCII, without a user and without .. in its path");
        }
        sha256 = sha256.toLowerCase(Locale.ROOT).replaceFirst("^sha256:", "");
        if (!sha256.matches("[0-9a-f]{64}")) {
            throw new IllegalArgumentException("sha256 must have 64 hexadecimal digits, got " + sha256);
        }
        if (path.length() > 1024 || !path.matches("(?!/(?:proc|sys|dev)(?:/|$))(?:/[\\w+-][\\w.+-]*+)++")) {
            throw new IllegalArgumentException(
                    "path must be absolute, outside /dev, /proc and /sys, and have only ASCII letters, digits and _.+- in its names, got "
                            + path);
        }
    }

    /** Returns what {@code trusted_sources} must include. A query may have a credential. */
    public String getSource() {
        return url.replaceFirst("[?#].*", "");
    }
}
