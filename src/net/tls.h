// TLS 1.3 with a pre-shared key and an X25519 exchange, as a filter on bytes. The handshake proves to each
// end that the other holds the key, and parses no certificate, which keeps a cold connection cheap.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "net/credentials.h"

namespace vproc::net {

class Tls {
 public:
  static std::unique_ptr<Tls> client(std::string key_name, const Key& key);
  // Takes a caller that holds the nodes' key or a ticket's.
  static std::unique_ptr<Tls> server(const Credentials& credentials);
  Tls(const Tls&) = delete;
  Tls& operator=(const Tls&) = delete;
  ~Tls();

  // Both append what must go to the peer to `wire`, and return false once the connection has failed.
  bool encrypt(std::string_view plain, std::string& wire);
  bool decrypt(std::string_view cipher, std::string& plain, std::string& wire);

  // The key that the peer has proved it holds, once any plain bytes have come from it.
  const std::string& key_name() const { return key_name_; }
  bool is_established() const { return established_; }
  // Plain bytes that wait for the handshake.
  std::size_t held() const { return held_.size(); }

 private:
  struct Callbacks;
  Tls();
  bool shake_hands();
  bool write(std::string_view plain);
  bool only_waiting(int result) const;

  SSL* ssl_;
  std::optional<Credentials> credentials_;
  std::string key_name_;
  Key key_{};
  bool established_ = false;
  std::string held_;
  // What OpenSSL reads and writes during a call, so that an idle connection keeps no buffer.
  std::string_view input_;
  std::string* output_ = nullptr;
};

}  // namespace vproc::net
