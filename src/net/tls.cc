#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/invariant.h"

namespace vproc::net {

struct Tls::Callbacks {
  static Tls& owner(SSL* ssl) { return *static_cast<Tls*>(SSL_get_app_data(ssl)); }
  static Tls& owner(BIO* bio) { return *static_cast<Tls*>(BIO_get_data(bio)); }

  static int read(BIO* bio, char* data, std::size_t room, std::size_t* count) {
    std::string_view& input = owner(bio).input_;
    *count = input.copy(data, room);
    input.remove_prefix(*count);
    BIO_clear_retry_flags(bio);
    if (*count == 0) BIO_set_retry_read(bio);
    return *count != 0;
  }

  static int write(BIO* bio, const char* data, std::size_t size, std::size_t* count) {
    owner(bio).output_->append(data, size);
    *count = size;
    return 1;
  }

  static SSL_SESSION* session_for(SSL* ssl, const Key& key) {
    constexpr std::array<std::uint8_t, 2> aes_128_gcm_sha256{0x13, 0x01};
    SSL_SESSION* session = SSL_SESSION_new();
    SSL_SESSION_set1_master_key(session, key.data(), key.size());
    SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, aes_128_gcm_sha256.data()));
    SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION);
    return session;
  }

  static int offer_key(SSL* ssl, const EVP_MD*, const std::uint8_t** name, std::size_t* size,
                       SSL_SESSION** session) {
    const Tls& tls = owner(ssl);
    *name = reinterpret_cast<const std::uint8_t*>(tls.key_name_.data());
    *size = tls.key_name_.size();
    *session = session_for(ssl, tls.key_);
    return 1;
  }

  // OpenSSL stops at the first name that we accept, so that is the one which the handshake proves.
  static int find_key(SSL* ssl, const std::uint8_t* name, std::size_t size, SSL_SESSION** session) {
    Tls& tls = owner(ssl);
    tls.key_name_.assign(reinterpret_cast<const char*>(name), size);
    const std::optional<Key> key = tls.credentials_->tls_key(tls.key_name_);
    if (!key) return 0;
    *session = session_for(ssl, *key);
    return 1;
  }

  static SSL_CTX* make_context() {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    const bool usable = context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                        SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
                        SSL_CTX_set1_groups_list(context, "X25519") == 1;
    INVARIANT(usable, "OpenSSL lacks TLS 1.3");
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_psk_use_session_callback(context, offer_key);
    SSL_CTX_set_psk_find_session_callback(context, find_key);
    return context;
  }

  static BIO_METHOD* make_method() {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "strings");
    BIO_meth_set_read_ex(method, read);
    BIO_meth_set_write_ex(method, write);
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }
};

Tls::Tls() {
  static SSL_CTX* const context = Callbacks::make_context();
  static BIO_METHOD* const method = Callbacks::make_method();
  ssl_ = SSL_new(context);
  BIO* bio = BIO_new(method);
  INVARIANT(ssl_ != nullptr && bio != nullptr, "out of memory");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  SSL_set_app_data(ssl_, this);
}

Tls::~Tls() { SSL_free(ssl_); }

std::unique_ptr<Tls> Tls::client(std::string key_name, const Key& key) {
  std::unique_ptr<Tls> tls(new Tls);
  tls->key_name_ = std::move(key_name);
  tls->key_ = key;
  SSL_set_verify(tls->ssl_, SSL_VERIFY_PEER, nullptr);  // We trust no certificate, so none will do.
  SSL_set_connect_state(tls->ssl_);
  return tls;
}

std::unique_ptr<Tls> Tls::server(const Credentials& credentials) {
  std::unique_ptr<Tls> tls(new Tls);
  tls->credentials_ = credentials;
  SSL_set_accept_state(tls->ssl_);
  return tls;
}

bool Tls::only_waiting(int result) const {
  if (SSL_get_error(ssl_, result) == SSL_ERROR_WANT_READ) return true;
  ERR_clear_error();  // The queue is the thread's, and would be blamed on the next connection.
  return false;
}

bool Tls::shake_hands() {
  if (established_) return true;
  if (const int result = SSL_do_handshake(ssl_); result != 1) return only_waiting(result);
  established_ = SSL_session_reused(ssl_) == 1;  // That is, the pre-shared key was used.
  return established_ && write(std::exchange(held_, {}));
}

bool Tls::write(std::string_view plain) {
  std::size_t count = 0;
  if (plain.empty() || SSL_write_ex(ssl_, plain.data(), plain.size(), &count) == 1) return true;
  ERR_clear_error();
  return false;
}

bool Tls::encrypt(std::string_view plain, std::string& wire) {
  output_ = &wire;
  if (established_) return write(plain);
  held_.append(plain);
  return shake_hands();
}

bool Tls::decrypt(std::string_view cipher, std::string& plain, std::string& wire) {
  input_ = cipher;
  output_ = &wire;
  if (!shake_hands()) return false;
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  while (established_ && !input_.empty()) {
    std::size_t count = 0;
    if (SSL_read_ex(ssl_, record.data(), record.size(), &count) != 1) return only_waiting(0);
    plain.append(record.data(), count);
  }
  return true;
}

}  // namespace vproc::net
