package io.edgebid.node.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Finds the host settings that would make every task fail to open its accelerator. */
final class AcceleratorDevices {
    /** Of NVIDIA's drivers for servers and for Jetson, of ROCm, and of the kernel's GPU and accelerator subsystems. */
    private static final List<String> DEVICE_FILES =
            List.of("dev/nvidiactl", "dev/nvmap", "dev/kfd", "dev/dri/renderD128", "dev/accel/accel0");

    private AcceleratorDevices() {}

    static List<String> listProblems(Path root, Predicate<Path> isAccessible) {
        List<String> problems = new ArrayList<>();
        for (String name : DEVICE_FILES) {
            Path device = root.resolve(name);
            if (Files.exists(device) && !isAccessible.test(device)) {
                problems.add("tasks cannot open " + device + ": add the node's user to that file's group, usually video"
                        + " or render, and restart the node");
            }
        }
        // Jetson has no such device.
        if (Files.exists(root.resolve("proc/driver/nvidia/gpus"))
                && !Files.exists(root.resolve("dev/nvmap"))
                && !Files.exists(root.resolve("dev/nvidia-uvm"))) {
            problems.add(
                    "tasks cannot use CUDA, since they cannot create /dev/nvidia-uvm: run 'nvidia-modprobe -u -c 0'"
                            + " as root after each boot, as the generated systemd unit does");
        }
        return problems;
    }
}
