package io.edgebid.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.ApiLimits;
import io.edgebid.api.Sha256;
import io.edgebid.api.json.InvalidInputException;
import io.edgebid.api.json.Json;
import io.edgebid.api.json.VersionedFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/** The API tokens that a node accepts. It has only their digests, so nothing on a node can reveal a token. */
public record TokenFile(int version, List<Entry> tokens) {
    private static final int VERSION = 1;
    private static final int MAX_TOKEN_COUNT = 64;
    private static final int GENERATED_TOKEN_BYTES = 24;

    /** What a token permits. Each role includes the ones before it. */
    public enum Role {
        READ_ONLY,
        /** May also put and cancel the tasks of a gateway. */
        GATEWAY,
        OPERATOR,
        /** May also add models, and so run code on every machine that trusts their sources. */
        ADMIN
    }

    /** One token, as the hexadecimal SHA-256 digest of its characters. */
    public record Entry(Role role, String sha256) {
        public Entry {
            sha256 = sha256.toLowerCase(Locale.ROOT);
            // The value is not repeated, since it may be a token that was pasted by mistake.
            if (!sha256.matches("\\p{XDigit}{64}") || sha256.equals(computeDigest(""))) {
                throw new IllegalArgumentException("sha256 must be the digest of a token, as 64 hexadecimal digits");
            }
        }

        public static Entry of(Role role, String token) {
            return new Entry(role, computeDigest(token));
        }
    }

    public TokenFile {

        tokens = List.copyOf(tokens);
        ApiLimits.checkRange("the number of tokens", tokens.size(), 1, MAX_TOKEN_COUNT);
        if (tokens.stream().map(Entry::sha256).distinct().count() < tokens.size()) {
            throw new IllegalArgumentException("tokens has the same sha256 twice");
        }
    }

    public static TokenFile of(List<Entry> tokens) {
        return new TokenFile(VERSION, tokens);
    }

    public static TokenFile ofOperator(String token) {
        return of(List.of(Entry.of(Role.OPERATOR, token)));
    }

    public static TokenFile read(Path file) throws IOException {
        // A parser's error would quote a file that holds a bare token.
        if (!SecretFiles.readSecret(file).startsWith("{")) {
            throw new InvalidInputException(file, "expected a JSON object with the digests of the tokens");
        }
        return VersionedFiles.read(file, TokenFile.class, VERSION);
    }

    public void write(Path file) throws IOException {
        SecretFiles.writeSecret(file, Json.toPrettyText(this) + "\n");
    }

    public static String generateToken() {
        byte[] bytes = new byte[GENERATED_TOKEN_BYTES];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    public static String computeDigest(String token) {
        return HexFormat.of().formatHex(Sha256.createDigest().digest(token.getBytes(UTF_8)));
    }
}
