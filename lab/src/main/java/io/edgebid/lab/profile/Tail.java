package io.edgebid.lab.profile;

import java.util.List;
import java.util.Map;

/**
 * Why the last were last; {@link TailAnalyzer} defines the causes.
 *
 * @param slowestByCause of the slowest 1% of the answers
 * @param sites those with the most of these answers
 * @param lastReadyByCause of the tasks that became ready after 90% of the machines had finished
 */
record Tail(Map<String, Long> slowestByCause, List<Site> sites, Map<String, Long> lastReadyByCause) {
    /**
     * @param role origin or winner
     * @param requestShare its share of all requests in that role
     * @param leader while its slow requests were open; without samples, its node count is 0
     */
    record Site(String site, String role, int slowCount, double requestShare, TimeShares leader, double hostStolen) {}
}
