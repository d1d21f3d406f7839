package io.edgebid.core.controller;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerCapabilities;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.ModelVersions;
import io.edgebid.core.model.Replies;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.ModelCatalog;
import io.edgebid.core.proto.ModelVersion;
import io.edgebid.core.proto.ModelVersionList;
import io.edgebid.core.proto.ModelVersionView;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.WorkerReport;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The models that a site has from its API: it stores their versions, sends them to its workers, and gives each task one. */
record ModelRegistry(LeaderContext context, WorkerLeases workers) {
    /** Of one name, beside those in use. A task of another site may still have one, and a rollback needs no fetch. */
    private static final int RETAINED_COUNT = 3;

    private static final Comparator<ModelVersion> BY_AGE = Comparator.comparingLong(ModelVersion::getSequenceNumber);

    String resolveModel(String model) {
        return ModelVersions.resolveModel(context.getLedger().viewModelVersions(), model);
    }

    ClientReply putVersion(ModelVersion version) {
        String name = ModelVersions.getName(version.getId());
        List<ModelVersion> earlier = listVersions(name);
        Set<String> usedIds = collectUsedIds();
        usedIds.addAll(List.of(version.getId(), resolveModel(name)));
        List<ModelVersion> obsolete = earlier.reversed().stream()
                .filter(other -> !other.getId().equals(version.getId()))
                .skip(RETAINED_COUNT - 1)
                .filter(other -> !usedIds.contains(other.getId()))
                .toList();
        String error = findPutError(version, obsolete);
        if (error != null) {
            return Replies.createError(ErrorCode.ERROR_CODE_INVALID_REQUEST, error);
        }
        obsolete.forEach(this::removeVersion);
        context.write(LedgerRecord.newBuilder()
                .setPutModelVersion(version.toBuilder()
                        .setSequenceNumber(
                                earlier.isEmpty() ? 1 : earlier.getLast().getSequenceNumber() + 1)
                        .setFetched(earlier.stream()
                                .anyMatch(other -> other.getId().equals(version.getId()) && other.getFetched()))));
        return describeVersions(listVersions(name));
    }

    ClientReply deleteModel(String name) {
        List<ModelVersion> versions = listVersions(name);
        Set<String> usedIds = collectUsedIds();
        if (versions.stream().map(ModelVersion::getId).anyMatch(usedIds::contains)) {
            return Replies.createError(
                    ErrorCode.ERROR_CODE_INVALID_REQUEST,
                    "model " + name + " has tasks or guests at site " + context.getSiteId());
        }
        versions.forEach(this::removeVersion);
        return describeVersions(List.of());
    }

    ClientReply listModels() {
        return describeVersions(context.getLedger().viewModelVersions().stream()
                .sorted(Comparator.comparing((ModelVersion version) -> ModelVersions.getName(version.getId()))
                        .thenComparing(BY_AGE))
                .toList());
    }

    void handleReport(int node, WorkerReport report) {
        if (!report.hasCatalogStatus() || !report.getHeartbeat()) {
            return;
        }
        List<ModelVersion> versions = List.copyOf(context.getLedger().viewModelVersions());
        if (report.getCatalogStatus().getDigest() != ModelVersions.computeDigest(versions)) {
            workers.getCommands()
                    .sendCatalog(
                            node,
                            ModelCatalog.newBuilder().addAllVersions(versions).build());
        }
        for (ModelVersion version : versions) {
            if (!version.getFetched()) {
                ModelVersionView.Builder view = describeVersion(version);
                if (view.getReadyMachineCount() > 0 && view.getFetchingMachineCount() == 0) {
                    context.write(LedgerRecord.newBuilder()
                            .setPutModelVersion(version.toBuilder().setFetched(true)));
                }
            }
        }
    }

    private @Nullable String findPutError(ModelVersion version, List<ModelVersion> obsolete) {
        if (!context.getLedger().hasFormat(Formats.RELEASE_0_6)) {
            return "a model cannot be added until every voter of site " + context.getSiteId() + " has release 0.6.0";
        }
        if (IntStream.range(0, context.getSite().machines().size())
                .mapToObj(machine ->
                        workers.getCapabilities().getCatalogStatus(machine).getTrustedSourcesList())
                .allMatch(trusted -> ModelVersions.findUntrusted(version.getSourcesList(), trusted)
                        .isPresent())) {
            return "no available machine of site %s has trusted_sources that include %s"
                    .formatted(context.getSiteId(), String.join(" and ", version.getSourcesList()));
        }
        List<ModelVersion> others = context.getLedger().viewModelVersions().stream()
                .filter(other -> !obsolete.contains(other) && !other.getId().equals(version.getId()))
                .toList();
        int sizeBytes = version.getSerializedSize()
                + others.stream().mapToInt(ModelVersion::getSerializedSize).sum();
        return others.size() < ModelVersions.MAX_VERSION_COUNT && sizeBytes <= ModelVersions.MAX_CATALOG_BYTES
                ? null
                : "a site has at most %d versions of models, with %d bytes together; delete a model"
                        .formatted(ModelVersions.MAX_VERSION_COUNT, ModelVersions.MAX_CATALOG_BYTES);
    }

    /** Oldest first. */
    private List<ModelVersion> listVersions(String name) {
        return context.getLedger().viewModelVersions().stream()
                .filter(version -> version.getId().startsWith(name)
                        && ModelVersions.getName(version.getId()).equals(name))
                .sorted(BY_AGE)
                .toList();
    }

    private Set<String> collectUsedIds() {
        Set<String> ids = new HashSet<>();
        for (TaskRecord task : context.getLedger().getTasks().viewAll()) {
            if (!TaskTable.hasEnded(task)) {
                ids.addAll(Arrays.asList(
                        task.getSpec().getModel(),
                        Placements.getDeclaredSpec(task).getModel(),
                        task.getRevertSpec().getModel()));
            }
        }
        context.getLedger()
                .getReservations()
                .streamHosted(_ -> true)
                .filter(ReservationTable::isCommitment)
                .forEach(row -> ids.add(row.getSpec().getModel()));
        return ids;
    }

    private void removeVersion(ModelVersion version) {
        context.write(LedgerRecord.newBuilder().setRemoveModelVersionId(version.getId()));
    }

    private ClientReply describeVersions(List<ModelVersion> versions) {
        Set<String> usedIds = versions.isEmpty() ? Set.of() : collectUsedIds();
        return ClientReply.newBuilder()
                .setModelVersions(ModelVersionList.newBuilder()
                        .addAllVersions(versions.stream()
                                .map(version -> describeVersion(version)
                                        .setInUse(usedIds.contains(version.getId()))
                                        .build())
                                .toList()))
                .build();
    }

    private ModelVersionView.Builder describeVersion(ModelVersion version) {
        String id = version.getId();
        WorkerCapabilities machines = workers.getCapabilities();
        ModelVersionView.Builder view = ModelVersionView.newBuilder()
                .setId(id)
                .setCurrent(resolveModel(ModelVersions.getName(id)).equals(id));
        for (int machine = 0; machine < context.getSite().machines().size(); machine++) {
            if (ModelVersions.findUntrusted(
                            version.getSourcesList(),
                            machines.getCatalogStatus(machine).getTrustedSourcesList())
                    .isPresent()) {
                continue;
            }
            String error = machines.findFetchError(machine, id);
            if (machines.listsModel(machine, id)) {
                view.setReadyMachineCount(view.getReadyMachineCount() + 1);
            } else if (error.isEmpty()) {
                view.setFetchingMachineCount(view.getFetchingMachineCount() + 1);
            } else {
                view.setFailedMachineCount(view.getFailedMachineCount() + 1)
                        .setFetchError("machine " + machine + ": " + error);
            }
        }
        return view;
    }
}
