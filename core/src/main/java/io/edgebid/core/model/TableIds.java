package io.edgebid.core.model;

/** A site's failover table is an origin of its own to hosts and workers. Its id is derived from that of the site. */
public final class TableIds {
    /** A directory has no site whose id ends with this. */
    private static final String SUFFIX = "/failover";

    private TableIds() {}

    public static String getTableId(String siteId) {
        return siteId + SUFFIX;
    }

    public static boolean isTable(String origin) {
        return origin.endsWith(SUFFIX);
    }

    /** Returns the site to which the tasks of {@code origin}, a site or a failover table, were submitted. */
    public static String getSiteId(String origin) {
        return isTable(origin) ? origin.substring(0, origin.length() - SUFFIX.length()) : origin;
    }
}
