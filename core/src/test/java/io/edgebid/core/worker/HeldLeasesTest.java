package io.edgebid.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.LeaseExtension;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.SiteLeaseDuration;
import io.edgebid.core.proto.WorkerCommand;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeldLeasesTest {
    private static final LeaseId LEASE =
            LeaseId.newBuilder().setOrigin("origin").setGenerationId(1).build();

    @ParameterizedTest
    @CsvSource({"19, 110, 90", "20, 110, 20", "30, 30, 20"})
    void extensionAppliesOnlyToLeasesThatHaveNotEnded(long nowNanos, long workerExpiryNanos, long siteExpiryNanos) {
        HeldLeases leases = new HeldLeases(0);
        SiteLeaseDuration.Builder siteLease = SiteLeaseDuration.newBuilder().setLease(LEASE);
        leases.applyGrant(WorkerCommand.newBuilder()
                .setWorkerLeaseNanos(30)
                .addSiteLeases(siteLease.setDurationNanos(20))
                .build());

        leases.applyExtension(
                LeaseExtension.newBuilder()
                        .setStartNanos(10)
                        .setWorkerLeaseNanos(100)
                        .addSiteLeases(siteLease.setDurationNanos(80))
                        .build(),
                nowNanos);

        assertThat(leases.getExpiryNanos(null)).isEqualTo(workerExpiryNanos);
        assertThat(leases.getExpiryNanos(leases.findSiteLease(
                        Assignment.newBuilder().setLease(LEASE).build())))
                .isEqualTo(siteExpiryNanos);
    }
}
