package io.edgebid.install;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UserChangeTest {
    @Test
    void anotherUserNeedsForce(@TempDir Path directory) throws IOException {
        CityDirectory city = new CityDirectory(directory.resolve("city"));
        Path file = Files.writeString(directory.resolve("city.yaml"), InventoryTest.TEXT);
        city.applyInventory(Inventory.read(file), Set.of(), Set.of());
        Inventory changed = Inventory.read(Files.writeString(file, InventoryTest.TEXT + "user: other\n"));

        assertThatThrownBy(() -> city.applyInventory(changed, Set.of(), Set.of()))
                .hasMessageContaining("user has changed from edgebid to other");
        city.applyInventory(changed, Set.of(), Set.of(CityDirectory.Option.FORCE));
        assertThat(city.getPendingDirectory().resolve("a.1")).content().contains("other");
    }
}
