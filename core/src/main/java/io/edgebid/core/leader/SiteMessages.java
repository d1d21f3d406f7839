package io.edgebid.core.leader;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.proto.SiteMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Outgoing messages grouped by site, so that each site gets one envelope. */
public final class SiteMessages {
    private final Map<String, List<SiteMessage>> bySite = new LinkedHashMap<>();

    public void add(String site, SiteMessage message) {
        bySite.computeIfAbsent(site, _ -> new ArrayList<>()).add(message);
    }

    public void drain(BiConsumer<String, List<SiteMessage>> consumer) {
        bySite.forEach(consumer);
        bySite.clear();
    }

    public List<SiteMessage> takeMessages(String site) {
        return requireNonNullElse(bySite.remove(site), List.of());
    }

    public boolean isEmpty() {
        return bySite.isEmpty();
    }
}
