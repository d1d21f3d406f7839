package io.edgebid.api;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The revoked certificates of a city, as comment lines of its authority file. So they reach everyone who verifies a
 * node, and other readers of PEM skip them.
 *
 * @param minGenerations by a node's {@link CertificateIdentity#formatUri URI}, or by {@link #formatSitePattern}
 */
public record Revocations(Map<String, Integer> minGenerations) {
    /** The bits of a serial number above these are the certificate's generation. */
    public static final int RANDOM_SERIAL_BITS = 120;

    private static final String PREFIX = "# min_certificate_generation ";
    private static final Pattern LINE_PATTERN =
            Pattern.compile(PREFIX + "(edgebid://node/[^/ ]+/(?:\\*|[0-9]+)) ([0-9]{1,9})");

    public Revocations {
        minGenerations = new TreeMap<>(minGenerations);
    }

    public static Revocations parse(String authorityPem) throws CertificateException {
        Map<String, Integer> minGenerations = new TreeMap<>();
        for (String line :
                authorityPem.replace("\uFEFF", "").lines().map(String::strip).toList()) {
            Matcher matcher = LINE_PATTERN.matcher(line);
            if (matcher.matches()) {
                minGenerations.merge(matcher.group(1), Integer.parseInt(matcher.group(2)), Math::max);
            } else if (line.startsWith(PREFIX)) {
                throw new CertificateException("expected " + PREFIX + "edgebid://node/SITE/INDEX NUMBER, got " + line);
            }
        }
        return new Revocations(minGenerations);
    }

    /** Returns the key that stands for every index of {@code site}, also one that no inventory lists. */
    public static String formatSitePattern(String site) {
        return new CertificateIdentity(site, 0).formatUri().replaceFirst("0$", "*");
    }

    public String formatLines() {
        return minGenerations.entrySet().stream()
                .map(entry -> PREFIX + entry.getKey() + " " + entry.getValue() + "\n")
                .collect(Collectors.joining());
    }

    /** Throws if {@code certificate} is revoked here, or if its generation is below {@code minGeneration}. */
    public void checkNotRevoked(X509Certificate certificate, int minGeneration) throws CertificateException {
        CertificateIdentity identity = CertificateIdentity.read(certificate);
        int required = Math.max(
                minGeneration,
                Math.max(
                        minGenerations.getOrDefault(identity.formatUri(), 0),
                        minGenerations.getOrDefault(formatSitePattern(identity.site()), 0)));
        int generation =
                certificate.getSerialNumber().shiftRight(RANDOM_SERIAL_BITS).intValue();
        if (generation < required) {
            throw new CertificateException(
                    "its certificate is revoked: the generation must be at least " + required + ", got " + generation);
        }
    }
}
