package io.edgebid.install;

import java.util.List;

/**
 * What a backup is of. It is the archive's last entry, so an archive without it is incomplete.
 *
 * @param node the machine on which it was taken
 * @param lastWriteTime of that machine's log, in ISO 8601
 */
public record BackupManifest(int version, List<String> cityIds, String site, int node, String lastWriteTime) {
    static final int VERSION = 1;
    static final String FILE_NAME = "backup.json";
}
