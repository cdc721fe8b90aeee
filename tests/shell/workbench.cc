#include "workbench.h"

#include <fcntl.h>

namespace vproc {
namespace {

constexpr Incarnation only_node{NodeId{1}, 1};

}  // namespace

Workbench::Workbench(const ShellOptions& options, std::uint32_t max_processes,
                     const KernelOptions& kernel_options)
    : node_(only_node, {.kernel = kernel_options, .slices_per_turn = 1}, {}),
      files_(disk_, disk_, [](const std::function<void()>& callback) { callback(); }),
      streams_(node_.roster(), node_.timers(), node_.post(), node_.barrier(), node_.kernel(), files_),
      host_(node_.timers(), streams_, node_.room(), nullptr, options),
      job_{.uid = Uid{1000}, .max_processes = max_processes} {
  kernel().add_host(HostKind::shell, host_);
  node_.install({only_node.since, {{only_node.node, only_node.since}}, {only_node.node}});
  while (!kernel().is_ready()) node_.turn(now_);
}

Vproc& Workbench::start(std::string script, std::vector<std::string> environment) {
  Descriptors descriptors;
  descriptors.set(0, streams_.null(O_RDONLY));
  files_.open(job_, "/output", O_WRONLY | O_CREAT | O_APPEND, 0600, [&](const auto& file) {
    descriptors.set(1, streams_.adopt(job_, *file, O_WRONLY));
    descriptors.set(2, descriptors.get(1));
  });
  return start(host_.start({.arguments = {"vsh", "-c", std::move(script)},
                            .environment = std::move(environment),
                            .directory = "/tmp",
                            .descriptors = std::move(descriptors)}));
}

Vproc& Workbench::start(std::unique_ptr<Pproc> leader) {
  return *kernel().start_job(job_, std::move(leader)).value();
}

void Workbench::run(std::size_t turns, Duration horizon) {
  const Instant end = now_ + horizon;
  for (; turns > 0; --turns) {
    const std::optional<Instant> next = node_.next_deadline();
    if (!next || *next > end) return;
    now_ = std::max(now_, *next);
    node_.turn(now_);
  }
}

std::string Workbench::image_of(Vproc& process) {
  std::string image;
  Writer out(image);
  kernel().pproc_of(process).save(out, only_node.node);
  return image;
}

std::unique_ptr<Pproc> Workbench::restore(std::string_view image) {
  Reader in(image);
  return host_.restore(in, only_node.node);
}

}  // namespace vproc
