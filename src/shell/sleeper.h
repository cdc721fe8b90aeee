// `sleep` as a managed process. It keeps nothing of the shell that started it but the descriptors.
#pragma once

#include <span>

#include "shell/image.h"

namespace vproc::shell {

class Sleeper final : public Pproc {
 public:
  Sleeper(Services& services, SleepState state);

  HostKind kind() const override { return HostKind::shell; }
  std::string command() const override { return std::string(state_.command.view()); }
  void bind(Vproc& self) override;
  void run() override;
  bool finish() override;
  void save(Writer& image, NodeId to) override;

 private:
  Services& services_;
  Vproc* self_ = nullptr;
  SleepState state_;  // Once the timer has been set, it has what remains.
  Timer timer_;
};

// The sum of operands such as 0.5, 2m or infinity. Throws ShellError.
Duration parse_sleep(std::span<const Text> operands);

}  // namespace vproc::shell
