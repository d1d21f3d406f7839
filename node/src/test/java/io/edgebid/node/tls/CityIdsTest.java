package io.edgebid.node.tls;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CityIdsTest {
    private static final String AUTHORITY_WITHOUT_ID = """
            -----BEGIN CERTIFICATE-----
            MIIDUTCCAjmgAwIBAgIQAP9vEP+QseoUpgM/Roo0PjANBgkqhkiG9w0BAQsFADBB
            MT8wPQYDVQQDDDZlZGdlYmlkIGF1dGhvcml0eSA2YTgyYmMxYy04OTkyLTRlOWIt
            YjFhNC1iMzIwYTQ0ZDdmZjkwHhcNMjcwMTA3MTMxNDQzWhcNMzcwMTA1MTMxNDQz
            WjBBMT8wPQYDVQQDDDZlZGdlYmlkIGF1dGhvcml0eSA2YTgyYmMxYy04OTkyLTRl
            OWItYjFhNC1iMzIwYTQ0ZDdmZjkwggEiMA0GCSqGSIb3DQEBAQUAA4IBDwAwggEK
            AoIBAQCu+st1IH5x2GCjH7QEQZ6/HYs4RS4ptUpjEaSBfNDa6oMPMotnRmUix9t5
            0XVNv4aMdVdpUgGDQmi9D2Wp9+6hIbqMxddwwngF5JZN3kVHrkBYl/1nQ0GUmCRg
            V5h+/FcwF2oXedq+rc9S0mgg/v+C25KGiIBqkzffZGsiD62TImNb7DHMkvovxhvR
            tEaGaV3WbiQCsuxFIQM14+mQnhL/I63JPPxg/SdDH+pVy1zUJ4Jq1IAGG3G1CkYm
            ad836yV9RyaDSe/KlWarKGZU11YASkNvE/bGtaJI3x1XxoC8P+Pao+XURbp+VnxE
            leS/KwxHckGwUijBc7XO2V6cpYl9AgMBAAGjRTBDMB0GA1UdDgQWBBSW5QLFYYbP
            iW2grbRpBNpnvp7EKDASBgNVHRMBAf8ECDAGAQH/AgEAMA4GA1UdDwEB/wQEAwIC
            BDANBgkqhkiG9w0BAQsFAAOCAQEAKd/EJ0sw7brZsQZmHoG71NM7jeIeg49Izl97
            ijlVtGxCM02CGt4XRlI3riN3Q2vrx9dCTo2JJTomczfMeUNt40TcwnIN7lTcs19G
            m4PfyKsJwuvmc6bjVx8kohN5nOJdWpr2pva7GYWO8jYupw45cpNczalwq8N1rBVr
            DeGeJcQouaUIhPUoh4liU1JOjBwezDsCQqsxZKi2qHpwu/35rtL6UxoaKNlpVv6Q
            2DnT05K3OKEZ8dYp/mirhrxadZCW9g38wqJ+7rzBsdbd6roRI9z/2VbCRhNYiPf2
            UGb3wZeSaIszaXKHaJioMRfuLvNegCsuPYhPD7Wim0TgHS9tcg==
            -----END CERTIFICATE-----
            """;

    @Test
    void everySuccessorHasTheIdOfTheFirstAuthority() {
        String first = CertificateAuthority.generate().getCredential().certificate();
        String third = generateSuccessor(generateSuccessor(first));

        assertThat(readId(third)).isEqualTo(readId(first)).matches(CityIds::isGenerated);
        assertThat(readId(CertificateAuthority.generate().getCredential().certificate()))
                .isNotEqualTo(readId(first));
    }

    @Test
    void successorsOfAnAuthorityWithoutAnIdInheritItsName() {
        String successor = generateSuccessor(generateSuccessor(AUTHORITY_WITHOUT_ID));

        assertThat(readId(successor)).isEqualTo(readId(AUTHORITY_WITHOUT_ID)).doesNotMatch("city.*");
    }

    private static String generateSuccessor(String pem) {
        return CertificateAuthority.generateSuccessor(pem).getCredential().certificate();
    }

    private static String readId(String pem) {
        return CityIds.readId(Certificates.parseCertificate(pem));
    }
}
