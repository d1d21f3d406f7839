package io.edgebid.node.http;

import io.edgebid.api.ApiLimits;
import io.edgebid.api.json.Json;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.TaskVersion;
import io.edgebid.core.proto.VersionCondition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts between a task's version and the entity tags of RFC 9110. */
final class EntityTags {
    private static final Pattern VERSION_TAG = Pattern.compile("\"([1-9][0-9]{0,14})-(0|[1-9][0-9]{0,14})\"");
    private static final Pattern ANY_TAG = Pattern.compile("(W/)?\"[^\"]*\"");

    private EntityTags() {}

    /** Returns null for the default instance, which a site sends while it has no versions. */
    static @Nullable String formatTag(TaskVersion version) {
        return version.getUid() == 0 ? null : "\"" + version.getUid() + "-" + version.getNumber() + "\"";
    }

    static @Nullable String findTag(ClientReply reply) {
        return formatTag(
                reply.hasTask()
                        ? reply.getTask().getVersion()
                        : reply.getAnswer().getVersion());
    }

    /** A weak tag, or one that no site has made, is valid and matches no task. */
    static VersionCondition parseIfMatch(String header) {
        VersionCondition.Builder condition = VersionCondition.newBuilder();
        if (header.strip().equals("*")) {
            return condition.setAnyVersion(true).build();
        }
        String[] elements = header.split(",", -1);
        var _ = ApiLimits.checkRange("the number of etags in If-Match", elements.length, 1, ApiLimits.MAX_ETAG_COUNT);
        for (String element : elements) {
            Matcher tag = VERSION_TAG.matcher(element.strip());
            if (tag.matches()) {
                condition
                        .addVersionsBuilder()
                        .setUid(Long.parseLong(tag.group(1)))
                        .setNumber(Long.parseLong(tag.group(2)));
            } else if (!ANY_TAG.matcher(element.strip()).matches()) {
                throw new IllegalArgumentException(
                        "If-Match must be * or a list of etags, each in double quotes, got " + Json.toText(header));
            }
        }
        return condition.build();
    }
}
