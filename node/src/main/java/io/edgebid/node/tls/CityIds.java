package io.edgebid.node.tls;

import java.security.cert.X509Certificate;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A city's id is in the subject of its authority, and each later authority inherits it. An authority that was issued
 * without an id is identified by its own name.
 */
public final class CityIds {
    private static final String GENERATED_PREFIX = "city ";
    private static final Pattern ID_PATTERN = Pattern.compile("OU=((?:city|authority) [0-9a-f-]{36})");
    private static final Pattern NAME_PATTERN = Pattern.compile("CN=edgebid (authority [0-9a-f-]{36})");

    private CityIds() {}

    static String generateId() {
        return GENERATED_PREFIX + UUID.randomUUID();
    }

    /** Returns whether the city has had an id from its creation, so that all of its data directories record one. */
    public static boolean isGenerated(String cityId) {
        return cityId.startsWith(GENERATED_PREFIX);
    }

    static String readId(X509Certificate authority) {
        String subject = authority.getSubjectX500Principal().getName();
        Matcher id = ID_PATTERN.matcher(subject);
        Matcher name = NAME_PATTERN.matcher(subject);
        return id.find() ? id.group(1) : name.find() ? name.group(1) : subject;
    }
}
