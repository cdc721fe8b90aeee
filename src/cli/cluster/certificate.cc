#include "cli/cluster/certificate.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <functional>
#include <memory>
#include <random>
#include <regex>

namespace vproc::cli {
namespace {

template <class T>
auto owned(T* object, auto* release) {
  return std::unique_ptr<T, decltype(release)>(object, release);
}

bool add_extension(X509* certificate, int kind, const std::string& value) {
  const auto extension =
      owned(X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str()), X509_EXTENSION_free);
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

std::string pem_of(auto write) {
  const auto memory = owned(BIO_new(BIO_s_mem()), BIO_free);
  write(memory.get());
  char* data = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &data);
  return {data, static_cast<std::size_t>(size)};
}

auto parsed(const std::string& pem) {
  const auto text = owned(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  return owned(PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free);
}

// `name_hosts` adds the extension that lists them.
net::Outcome<Certificate> make_certificate_with(const std::function<bool(X509*)>& name_hosts) {
  const auto key = owned(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const auto owner = owned(X509_new(), X509_free);
  X509* certificate = owner.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1);
  // No machine's clock may cut it off from the store. The last date is RFC 5280's for "never".
  ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19690101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z");
  X509_NAME* name = X509_get_subject_name(certificate);
  // OpenSSL finds a trusted certificate by its name, and two are trusted while the key is being changed.
  const std::string common_name = fmt::format("vproc {:08x}", std::random_device()());
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, name);
  const bool made = key && X509_set_pubkey(certificate, key.get()) == 1 &&
                    add_extension(certificate, NID_basic_constraints, "critical,CA:TRUE") &&
                    name_hosts(certificate) && X509_sign(certificate, key.get(), EVP_sha256()) != 0;
  if (!made) return net::failure("OpenSSL could not make a certificate");
  return Certificate{pem_of([&](BIO* out) { PEM_write_bio_X509(out, certificate); }), pem_of([&](BIO* out) {
                       PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
                     })};
}

}  // namespace

net::Outcome<Certificate> make_certificate(std::vector<std::string> hosts) {
  for (std::string& host : hosts) std::erase_if(host, [](char c) { return c == '[' || c == ']'; });
  const std::string names = fmt::format("IP:127.0.0.1,IP:{}", fmt::join(hosts, ",IP:"));
  return make_certificate_with([&](X509* made) { return add_extension(made, NID_subject_alt_name, names); });
}

net::Outcome<Certificate> renew_certificate(const std::string& certificate) {
  const auto old = parsed(certificate);
  const int hosts = old ? X509_get_ext_by_NID(old.get(), NID_subject_alt_name, -1) : -1;
  if (hosts < 0) return net::failure("etcd.crt was not made by `vp cluster plan`");
  return make_certificate_with(
      [&](X509* made) { return X509_add_ext(made, X509_get_ext(old.get(), hosts), -1) == 1; });
}

bool is_foreign(const std::string& certificate) {
  const auto read = parsed(certificate);
  if (!read) return false;
  std::array<char, 256> name{};
  X509_NAME_oneline(X509_get_subject_name(read.get()), name.data(), name.size());
  return X509_self_signed(read.get(), 1) != 1 ||
         !std::regex_match(name.data(), std::regex("/CN=vproc [0-9a-f]{8}"));
}

}  // namespace vproc::cli
