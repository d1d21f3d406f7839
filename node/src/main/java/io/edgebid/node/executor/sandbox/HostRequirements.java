package io.edgebid.node.executor.sandbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Explains what keeps a host from running tasks. {@code root} is the root of its file system. */
public record HostRequirements(Path root) {
    private static final List<String> ACCELERATOR_DEVICES =
            List.of("dev/nvidiactl", "dev/nvidia-uvm", "dev/nvmap", "dev/kfd", "dev/dri/renderD128");

    /** Returns the likely cause of a failure to create the namespaces, with its remedy. */
    public String explainNamespaceFailure(boolean separateUser) {
        if (separateUser) {
            return "a root node needs CAP_SYS_ADMIN, Linux 5.12 and util-linux; provide them, or run the node as another user";
        }
        if (hasSetting("kernel/apparmor_restrict_unprivileged_userns", "1")) {
            return "AppArmor restricts user namespaces; load the profile edgebid.apparmor (docs/operations.md#host-requirements),"
                    + " or run: sysctl kernel.apparmor_restrict_unprivileged_userns=0";
        }
        if (hasSetting("kernel/unprivileged_userns_clone", "0")) {
            return "user namespaces are disabled; run: sysctl kernel.unprivileged_userns_clone=1";
        }
        if (hasSetting("user/max_user_namespaces", "0")) {
            return "user namespaces are disabled; run: sysctl user.max_user_namespaces=10000";
        }
        return "it needs Linux 5.12 with util-linux and unprivileged user namespaces (see docs/operations.md#host-requirements)";
    }

    /** Only warnings, since the models need not use these devices. */
    public List<String> listDeviceWarnings() {
        List<String> warnings = new ArrayList<>();
        // CUDA would create the file with the setuid nvidia-modprobe, but a task cannot gain privileges.
        if (Files.isDirectory(root.resolve("proc/driver/nvidia/gpus"))
                && !Files.exists(root.resolve("dev/nvmap"))
                && !Files.exists(root.resolve("dev/nvidia-uvm"))) {
            warnings.add(
                    "tasks cannot use CUDA, since /dev/nvidia-uvm is missing; run as root, at each boot: nvidia-smi -L && nvidia-modprobe -u -c 0");
        }
        ACCELERATOR_DEVICES.stream()
                .map(root::resolve)
                .filter(device -> Files.exists(device) && !Files.isWritable(device))
                .forEach(device -> warnings.add("tasks cannot use " + device
                        + "; add the node's user to that file's group, usually video or render"));
        return warnings;
    }

    private boolean hasSetting(String name, String value) {
        try {
            return Files.readAllLines(root.resolve("proc/sys").resolve(name)).equals(List.of(value));
        } catch (IOException _) {
            return false;
        }
    }
}
