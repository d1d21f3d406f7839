package io.edgebid.core;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final JavaClasses CORE = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("/core/proto/"))
            .importPackages("io.edgebid.core");

    private static final ArchRule PURE_PACKAGES_ONLY = classes()
            .should()
            .onlyDependOnClassesThat()
            .resideInAnyPackage(
                    "io.edgebid.core..",
                    "com.google.protobuf",
                    "org.jspecify..",
                    "java.lang",
                    "java.lang.invoke",
                    "java.lang.runtime",
                    "java.util",
                    "java.util.function",
                    "java.util.random",
                    "java.util.stream",
                    "java.util.zip");

    private static final ArchRule NO_AMBIENT_CLASSES = noClasses()
            .should()
            .dependOnClassesThat(belongToAnyOf(
                    System.class,
                    Thread.class,
                    Runtime.class,
                    ProcessBuilder.class,
                    Random.class,
                    SplittableRandom.class,
                    java.util.Timer.class,
                    java.util.Date.class,
                    java.util.UUID.class))
            .orShould()
            .callMethod(Math.class, "random");

    @Test
    void coreHasNoIoClockThreadOrRandomnessOfItsOwn() {
        PURE_PACKAGES_ONLY.check(CORE);
        NO_AMBIENT_CLASSES.check(CORE);
    }

    @Test
    void eachPackageDependsOnlyOnEarlierOnes() {
        List<String> packages = Stream.of(
                        "model state ledger leader peer lease cache restore health negotiation move host origin checkpoint policy failover controller worker forwarding"
                                .split(" "))
                .map("io.edgebid.core."::concat)
                .toList();
        classes().should().resideInAnyPackage(packages.toArray(String[]::new)).check(CORE);
        for (int index = 1; index < packages.size(); index++) {
            noClasses()
                    .that()
                    .resideInAnyPackage(packages.subList(0, index).toArray(String[]::new))
                    .should()
                    .dependOnClassesThat()
                    .resideInAPackage(packages.get(index))
                    .check(CORE);
        }
    }

    @Test
    void rulesRejectAClassThatReadsTheClockAndTheDisk() {
        JavaClasses impure = new ClassFileImporter().importClasses(Impure.class);
        assertThat(PURE_PACKAGES_ONLY.evaluate(impure).hasViolation()).isTrue();
        assertThat(NO_AMBIENT_CLASSES.evaluate(impure).hasViolation()).isTrue();
    }

    static class Impure {
        public long getAge(java.io.File file) {
            return System.currentTimeMillis() - file.lastModified();
        }
    }
}
