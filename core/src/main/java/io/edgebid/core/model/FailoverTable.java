package io.edgebid.core.model;

import java.util.List;

/**
 * The declaration of one site's failover tasks.
 *
 * @param origin the site to which they were submitted
 * @param home the site that acts for them whenever it can: the origin, or the one that has inherited them from it
 */
public record FailoverTable(String origin, String home, List<String> witnesses) {}
