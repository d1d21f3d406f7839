package io.edgebid.core.lease;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.LeaseGrant;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskLease;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WitnessReply;
import io.edgebid.core.proto.WitnessRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An origin's side of the site leases: one generation per host at a time, granted until it is revoked. */
public final class SiteLeaseGrantor {
    /** Told about a silent host, and the two steps of a revocation. */
    public interface Listener {
        /** Called while the host is not {@linkplain SiteLeaseGrantor#isInContact in contact}, if its tasks may have changed. */
        void onHostSilent(String host, long silenceNanos);

        /** The host gets no more grants, but may still be running its tasks. */
        void onLeaseRevoked(String host);

        /** The host will never again run a task under this generation, unless that {@linkplain SiteLeaseGrantor#hasTaskLease has a task lease}. */
        void onLeaseOver(String host);

        /** An origin lease or a task lease of the host is over, so some of its placements may have {@linkplain SiteLeaseGrantor#hasLostOriginLease lost it}. */
        void onOriginLeaseOver(String host);
    }

    private record Template(Generation generation, LeaseGrant grant) {}

    private final LeaderContext context;
    private final PeerTable peers;
    private final WitnessSelector witnessSelector;
    private final LeaseExtensions extensions;
    private final Map<String, HostMonitor> monitorsByHost = new HashMap<>();
    /** What the grants in a burst's confirms share. Each renewal brings the witnesses' nonces up to date. */
    private final Map<String, Template> templatesByHost = new HashMap<>();

    private final Set<String> reportedSilentHosts = new HashSet<>();
    private final Set<String> hostsAwaitingRenewal = new LinkedHashSet<>();

    public SiteLeaseGrantor(LeaderContext context, PeerTable peers) {
        this.context = context;
        this.peers = peers;
        this.witnessSelector = new WitnessSelector(context, peers);
        this.extensions = new LeaseExtensions(context);
    }

    /** Returns whether a revocation is in progress, during which nothing may be placed at the host. */
    public boolean isRevoked(String host) {
        Generation generation = context.getLedger().findGrantedGeneration(host);
        return generation != null && generation.getRevoked();
    }

    /** Returns whether the placement's task is to stop, or may yet continue under a next generation. */
    public boolean isRevoked(Placement placement) {
        Generation generation = context.getLedger().findGrantedGeneration(placement.getSite());
        if (generation == null || !generation.getRevoked()) {
            return false;
        }
        TaskLease lease = findTaskLease(generation, placement);
        return lease == null
                || !generation.getTaskLeasesKept()
                || !placement.getConfirmed()
                || getMonitor(placement.getSite()).areOwnGrantsOver(lease);
    }

    public boolean hasTaskLease(Placement placement) {
        Generation generation = context.getLedger().findGrantedGeneration(placement.getSite());
        return generation != null && findTaskLease(generation, placement) != null;
    }

    private static @Nullable TaskLease findTaskLease(Generation generation, Placement placement) {
        for (TaskLease lease : generation.getTaskLeasesList()) {
            if (lease.getId() == placement.getOriginLeaseId()) {
                return lease;
            }
        }
        return null;
    }

    /** Returns whether the host, which may be this site, has a lease and messages pass in both directions. */
    public boolean isInContact(String host) {
        return context.isLocal(host) || (!isRevoked(host) && !getMonitor(host).isSuspected());
    }

    /** Lists the sites that may renew the host's lease. */
    public List<String> listWitnesses(String host) {
        Generation generation = context.getLedger().findGrantedGeneration(host);
        return generation == null ? List.of() : listWitnesses(generation);
    }

    private static List<String> listWitnesses(Generation generation) {
        return Stream.concat(generation.getWitnessesList().stream(), generation.getPreviousWitnessesList().stream())
                .distinct()
                .toList();
    }

    /** Makes sure that a generation covers a task about to be placed at the host. */
    public void openGeneration(String host) {
        reportedSilentHosts.remove(host);
        if (context.getLedger().findGrantedGeneration(host) == null) {
            writeGeneration(createGeneration(host));
        }
        if (!context.getLedger().getTasks().hasTasksAt(host)) {
            getMonitor(host).recordContact();
        }
    }

    private Generation.Builder createGeneration(String host) {
        return Generation.newBuilder()
                .setSite(host)
                .setId(context.generateId())
                .addAllWitnesses(witnessSelector.chooseWitnesses(host));
    }

    /** Returns the id of the origin lease or task lease for a task about to be placed at the host, or 0 if the generation covers it. */
    public long openLease(String host, TaskSpec spec) {
        Generation generation = requireNonNull(context.getLedger().findGrantedGeneration(host));
        long extensionNanos = extensions.getTaskNanos(spec, peers.getPeer(host));
        if (extensionNanos > 0) {
            return openTaskLease(generation, extensionNanos, /* witnessed= */ !spec.getOriginLeaseRequired());
        }
        if (!spec.getOriginLeaseRequired()) {
            return 0;
        }
        if (generation.getOriginLeaseId() == 0) {
            generation = writeGeneration(generation.toBuilder().setOriginLeaseId(context.generateId()));
        }
        return generation.getOriginLeaseId();
    }

    private long openTaskLease(Generation generation, long extensionNanos, boolean witnessed) {
        for (TaskLease lease : generation.getTaskLeasesList()) {
            if (lease.getExtensionNanos() == extensionNanos && lease.getWitnessed() == witnessed) {
                return lease.getId();
            }
        }
        TaskLease.Builder lease = TaskLease.newBuilder()
                .setId(context.generateId())
                .setExtensionNanos(extensionNanos)
                .setWitnessed(witnessed);
        writeGeneration(removeTaskLeases(generation, _ -> false).toBuilder().addTaskLeases(lease));
        return lease.getId();
    }

    /** Removes those that are over, and those that no task has. */
    private Generation removeTaskLeases(Generation generation, Predicate<TaskLease> isOver) {
        if (generation.getTaskLeasesCount() == 0) {
            return generation;
        }
        Set<Long> usedIds = new HashSet<>();
        for (TaskRecord task : context.getLedger().getTasks().listPlacedAt(generation.getSite())) {
            usedIds.add(task.getPlacement().getOriginLeaseId());
        }
        Generation.Builder remaining = generation.toBuilder().clearTaskLeases();
        for (TaskLease lease : generation.getTaskLeasesList()) {
            if (usedIds.contains(lease.getId()) && !isOver.test(lease)) {
                remaining.addTaskLeases(lease);
            } else {
                getMonitor(generation.getSite()).removeLease(lease.getId());
            }
        }
        return remaining.getTaskLeasesCount() == generation.getTaskLeasesCount()
                ? generation
                : writeGeneration(remaining);
    }

    /** Returns whether the placement ran under an origin lease or a task lease that is over for good. */
    public boolean hasLostOriginLease(Placement placement) {
        if (placement.getOriginLeaseId() == 0) {
            return false;
        }
        Generation generation = context.getLedger().findGrantedGeneration(placement.getSite());
        return generation != null
                && generation.getOriginLeaseId() != placement.getOriginLeaseId()
                && findTaskLease(generation, placement) == null;
    }

    /** Returns a grant to send with the current output, or null if the host has no generation in force. */
    public @Nullable LeaseGrant createGrant(String host) {
        Generation generation = context.getLedger().findGrantedGeneration(host);
        // Entries that this site has lost may have ended it.
        if (generation == null || generation.getRevoked() || context.isReconciling()) {
            return null;
        }
        context.requireLeadership();
        HostMonitor monitor = getMonitor(host);
        long extensionNanos = extensions.getGrantedNanos(peers.getPeer(host));
        LeaseGrant.Builder grant = getTemplate(generation).toBuilder()
                .setStart(monitor.recordGrant())
                .setExtensionNanos(extensionNanos)
                .setDigestMatched(monitor.isDigestMatched())
                .setOriginLeaseId(
                        generation.getOriginLeaseId() != 0
                                        && monitor.tryGrantLease(generation.getOriginLeaseId(), extensionNanos)
                                ? generation.getOriginLeaseId()
                                : 0);

        for (TaskLease lease : generation.getTaskLeasesList()) {
            if (monitor.tryGrantLease(lease.getId(), lease.getExtensionNanos())) {
                grant.addTaskLeases(
                        lease.toBuilder().setExtensionNanos(extensions.limitTaskNanos(lease.getExtensionNanos())));
            }
        }
        return grant.build();
    }

    private LeaseGrant getTemplate(Generation generation) {
        Template template = templatesByHost.get(generation.getSite());
        if (template == null || !template.generation().equals(generation)) {
            template = new Template(generation, createTemplate(generation));
            templatesByHost.put(generation.getSite(), template);
        }
        return template.grant();
    }

    private LeaseGrant createTemplate(Generation generation) {
        LeaseGrant.Builder template = LeaseGrant.newBuilder()
                .setLease(toLeaseId(generation))
                .addAllWitnesses(generation.getWitnessesList())
                .setWitnessVersion(generation.getWitnessVersion());
        generation
                .getWitnessesList()
                .forEach(witness ->
                        template.addWitnessNonces(peers.getPeer(witness).getGroupNonce()));
        return template.build();
    }

    public void handleLeaseRequest(String host, LeaseRequest request) {
        Generation generation = context.getLedger().findGrantedGeneration(host);
        if (generation == null) {
            return;
        }
        HostMonitor monitor = getMonitor(host);
        if (generation.getRevoked() || generation.getId() != request.getLease().getGenerationId()) {
            // Only a grant tells the host of the generation that continues its task leases.
            if (generation.getTaskLeasesCount() > 0) {
                hostsAwaitingRenewal.add(host);
                monitor.recordContact();
            }
            return;
        }
        if (generation.getPreviousWitnessesCount() > 0
                && request.getWitnessVersion() == generation.getWitnessVersion()) {
            // Whatever the host accepted from the previous witnesses began before this request, so a grant covers it.
            monitor.recordGrant();
            writeGeneration(generation.toBuilder().clearPreviousWitnesses());
        }
        if (monitor.isSuspected()) {
            sendGrant(host);
        } else {
            // Renewals wait for the tick, so that one confirmation of leadership serves many.
            hostsAwaitingRenewal.add(host);
        }
        monitor.recordContact();
    }

    public boolean isDigestMatched(String host) {
        HostMonitor monitor = monitorsByHost.get(host);
        return monitor != null && monitor.isDigestMatched();
    }

    /** The host learns it with its next grant. */
    public void setDigestMatched(String host, boolean matched) {
        HostMonitor monitor = monitorsByHost.get(host);
        if (monitor != null) {
            monitor.setDigestMatched(matched);
        }
    }

    /** The host learns it with its next renewal, which leaves after the records so far have committed. */
    public void acknowledgeProgress(String host, long progressId) {
        HostMonitor monitor = monitorsByHost.get(host);
        if (monitor != null) {
            monitor.addProgressId(progressId);
        }
    }

    /** A host whose lease is being renewed by confirms does not retry lost requests, so its replies count as contact. */
    public void recordStatus(String host) {
        reportedSilentHosts.remove(host);
        HostMonitor monitor = monitorsByHost.get(host);
        if (monitor != null) {
            monitor.recordContact();
        }
    }

    public void handleWitnessReply(String witness, WitnessReply reply) {
        Generation generation =
                context.getLedger().findGrantedGeneration(reply.getLease().getHost());
        if (generation != null && reply.getLease().equals(toLeaseId(generation))) {
            getMonitor(generation.getSite()).recordReply(witness, reply);
        }
    }

    public void tick(Listener listener) {
        extensions.tick();
        hostsAwaitingRenewal.forEach(this::sendGrant);
        endOriginLeases(listener);
        context.getLedger().listGrantedGenerations().forEach(this::storeRemovedWitnesses);
        for (Generation generation : context.getLedger().listGrantedGenerations()) {
            String host = generation.getSite();
            HostMonitor monitor = getMonitor(host);
            if (!generation.getRevoked() && !monitor.isSuspected()) {
                reportedSilentHosts.remove(host);
            } else if (reportedSilentHosts.add(host)) {
                listener.onHostSilent(host, monitor.getLinkSilence());
            }
            if (generation.getRevoked()) {
                continueRevocation(generation, listener);
            } else if (!monitor.isSuspected() || !context.getLedger().getTasks().hasTasksAt(host)) {
                queryUnprobedWitnesses(generation);
                witnessSelector.reviseWitnesses(generation);
            } else if (monitor.isRevocationJustified(generation)) {
                askWitnesses(writeGeneration(generation.toBuilder()
                        .setRevoked(true)
                        .setTaskLeasesKept(generation.getTaskLeasesCount() > 0)));
                listener.onLeaseRevoked(host);
            } else if (monitor.tryStartQuery()) {
                askWitnesses(generation);
            }
        }
        hostsAwaitingRenewal.clear();
    }

    /** Returns the hosts to ask about their tasks, since they reply but request no lease. Called at each tick. */
    public List<String> takeHostsToAudit() {
        return context.getLedger().listGrantedGenerations().stream()
                .map(Generation::getSite)
                .filter(host -> context.getLedger().getTasks().hasTasksAt(host)
                        && getMonitor(host).tryStartAudit(peers.isSilent(peers.getPeer(host))))
                .toList();
    }

    /**
     * Stops waiting for a host that an operator has declared stopped, and replaces that site as a witness. It may come back, as
     * in a restore. So its own lease is still revoked, and a host that has not learned of the replacement may still use it.
     */
    public void removeSite(String site, Listener listener) {
        witnessSelector.excludeSite(site);
        for (Generation generation : context.getLedger().listGrantedGenerations()) {
            if (generation.getSite().equals(site)) {
                askWitnesses(
                        writeGeneration(generation.toBuilder().setRevoked(true).clearTaskLeases()));
                listener.onLeaseOver(site);
            } else if (!generation.getRevoked()) {
                witnessSelector.reviseWitnesses(generation);
            }
        }
        context.getLedger().listGrantedGenerations().forEach(this::storeRemovedWitnesses);
    }

    /** Returns whether an operator has declared the site stopped in this term, and it has been silent since. */
    public boolean isRemoved(String site) {
        return witnessSelector.isExcluded(peers.getPeer(site));
    }

    /**
     * Returns whether this site reconciles, and the host is stopping tasks that the ledger knows. The witnesses renew its lease
     * until then, since the end of that lease would kill those tasks before their final checkpoints.
     */
    public boolean isHandingOver(String host) {
        return context.isReconciling()
                && context.getLedger().getTasks().hasTasksAt(host)
                && !getMonitor(host).isSuspected();
    }

    /** Returns whether a generation has the site as its host or as a witness. */
    public boolean dependsOn(String site) {
        return context.getLedger().listGrantedGenerations().stream()
                .anyMatch(generation -> generation.getSite().equals(site)
                        || listWitnesses(generation).contains(site));
    }

    /** The directory alone does not show that a site is gone for good, since a newer one may have added it. */
    private boolean isDeleted(Generation generation, String witness) {
        return !context.getDirectory().containsSite(witness) && isRemovedWitness(generation, witness);
    }

    /** A removal in an earlier term counts until this leader hears the witness. */
    private boolean isRemovedWitness(Generation generation, String witness) {
        return isRemoved(witness)
                || (generation.getRemovedWitnessesList().contains(witness)
                        && peers.getPeer(witness).getReceiptNanos() == Timing.NEVER);
    }

    /** The deletion that follows a removal starts a new term. */
    private void storeRemovedWitnesses(Generation generation) {
        List<String> removed = listWitnesses(generation).stream()
                .filter(witness -> isRemovedWitness(generation, witness))
                .toList();
        if (!removed.equals(generation.getRemovedWitnessesList())) {
            writeGeneration(generation.toBuilder().clearRemovedWitnesses().addAllRemovedWitnesses(removed));
        }
    }

    /** Only candidates are probed, and the host needs the group nonce of a witness that has started again. */
    private void queryUnprobedWitnesses(Generation generation) {
        if (generation.getWitnessesList().stream()
                        .map(peers::getPeer)
                        .anyMatch(witness -> context.getObservedAge(witness.getReceiptNanos()) > Timing.LINK_TIMEOUT
                                && !peers.getCandidates().contains(witness))
                && context.getLedger().getTasks().hasTasksAt(generation.getSite())
                && getMonitor(generation.getSite()).tryStartQuery()) {
            askWitnesses(generation);
        }
    }

    /** An origin that is cut off can end alone the leases that no witness renews. */
    private void endOriginLeases(Listener listener) {
        for (Generation listed : context.getLedger().listGrantedGenerations()) {
            HostMonitor monitor = getMonitor(listed.getSite());
            Generation remaining = listed;
            if (listed.getOriginLeaseId() != 0 && monitor.isOriginLeaseOver(listed.getOriginLeaseId())) {
                monitor.removeLease(listed.getOriginLeaseId());
                remaining = writeGeneration(listed.toBuilder().clearOriginLeaseId());
            }
            if (listed.getTaskLeasesCount() > 0
                    && listed.getTaskLeasesList().stream().anyMatch(monitor::isOver)) {
                remaining = removeTaskLeases(remaining, monitor::isOver);
            }
            if (!remaining.equals(listed)) {
                listener.onOriginLeaseOver(listed.getSite());
            }
        }
    }

    private void continueRevocation(Generation generation, Listener listener) {
        String host = generation.getSite();
        if (isHandingOver(host)) {
            return;
        }
        HostMonitor monitor = getMonitor(host);
        if (monitor.areGrantsOver(generation, witness -> isDeleted(generation, witness)) || monitor.hasHandedOver()) {
            List<TaskLease> taskLeases =
                    removeTaskLeases(generation, monitor::areOwnGrantsOver).getTaskLeasesList();
            listener.onLeaseOver(host);
            if (taskLeases.isEmpty()) {
                context.write(LedgerRecord.newBuilder().setRemoveGrantedGenerationSite(host));
                monitorsByHost.remove(host);
            } else if (generation.getTaskLeasesKept() && hostsAwaitingRenewal.contains(host)) {
                monitor.startGeneration();
                writeGeneration(createGeneration(host).addAllTaskLeases(taskLeases));
                sendGrant(host);
            }
        } else if (monitor.tryStartQuery()) {
            askWitnesses(generation);
        }
    }

    private void askWitnesses(Generation generation) {
        for (String witness : listWitnesses(generation)) {
            WitnessRequest.Builder request =
                    WitnessRequest.newBuilder().setLease(toLeaseId(generation)).setRevoke(generation.getRevoked());
            context.send(witness, SiteMessage.newBuilder().setWitnessRequest(request));
        }
    }

    private void sendGrant(String host) {
        templatesByHost.remove(host);
        LeaseGrant grant = createGrant(host);
        if (grant != null) {
            context.send(
                    host,
                    SiteMessage.newBuilder()
                            .setLeaseGrant(grant.toBuilder()
                                    .addAllProgressIds(getMonitor(host).takeProgressIds())));
        }
    }

    private Generation writeGeneration(Generation.Builder builder) {
        Generation generation = builder.build();
        reportedSilentHosts.remove(generation.getSite());
        context.write(LedgerRecord.newBuilder().setPutGrantedGeneration(generation));
        return generation;
    }

    private HostMonitor getMonitor(String host) {
        return monitorsByHost.computeIfAbsent(host, _ -> new HostMonitor(context, peers.getPeer(host), extensions));
    }

    private LeaseId toLeaseId(Generation generation) {
        return LeaseId.newBuilder()
                .setOrigin(context.getSiteId())
                .setHost(generation.getSite())
                .setGenerationId(generation.getId())
                .build();
    }
}
