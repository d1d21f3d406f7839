package io.edgebid.core.model;

import java.util.List;

/** The voters of a site, as one of its nodes sees them. */
public interface Quorum {
    /** Returns the voters' node indexes in ascending order. */
    List<Integer> getVoters();

    /** Returns how many voters must store an entry, also while a replacement leaves the group one short. */
    int getCommitQuorum();

    /** Returns how many more voters may crash before the site stops committing. It is 0 unless this node leads. */
    int getFailureTolerance();

    /** The same for whole racks. A machine without one counts as a rack. */
    int getRackTolerance();

    /** Returns the index of the log's last entry. It is 0 unless this node leads. */
    long getLastIndex();

    /** Returns the index up to which the voter has synced the log. It is 0 unless this node leads. */
    long getStoredIndex(int node);

    /** Returns the highest ledger format that every voter and learner has advertised; 0 while one has not, or the group lacks voters. */
    int getCommonFormatVersion();
}
