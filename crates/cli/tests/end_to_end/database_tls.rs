//! Whom the connector trusts for its database's certificate.

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, DnType, DnValue, IsCa,
    KeyPair,
};

use crate::connector::{Connector, TOKEN};
use crate::feed::refusal;
use crate::harness::{Finished, Folder};
use crate::postgres::Postgres;

/// It has the name of a public root, and a key of its own.
fn authority(common_name: &str) -> CertifiedIssuer<'static, KeyPair> {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name = DistinguishedName::new();
    for (part, text) in [
        (DnType::CountryName, "US"),
        (DnType::OrganizationName, "Internet Security Research Group"),
        (DnType::CommonName, common_name),
    ] {
        parameters
            .distinguished_name
            .push(part, DnValue::PrintableString(text.try_into().unwrap()));
    }
    CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap()
}

/// We lack a public root's key. But a client that trusts that root finds fault only with the signature.
#[test]
fn only_the_named_authority_is_trusted_or_else_the_systems() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let (public, key) = (authority("ISRG Root X1"), KeyPair::generate().unwrap());
    let server = CertificateParams::new(["127.0.0.1".into()]).unwrap().signed_by(&key, &public);
    postgres.serve_tls(&server.unwrap().pem(), &key.serialize_pem());
    folder.write("public.crt", public.pem());
    folder.write("bank.crt", authority("Bank").pem());
    let options = format!("--database {}?sslmode=verify-full", postgres.url);
    let system = ("SSL_CERT_FILE", "public.crt");
    for (more, variables) in [
        ("&sslrootcert=bank.crt", &[system][..]),
        ("", &[system, ("PGSSLROOTCERT", "bank.crt")]),
        ("", &[("SSL_CERT_FILE", "bank.crt")]),
    ] {
        let errors = refusal(&folder, &format!("{options}{more}"), variables);
        assert!(errors.contains("UnknownIssuer"), "{errors}");
    }
    Connector::start(&folder, &format!("{options}&sslrootcert=public.crt"));
    let mut command =
        folder.command(&format!("connect --api-token {TOKEN} {options} --rewind-to 0"));
    Finished::of(command.envs([system])).assert_fails_with("the log has all");
}
