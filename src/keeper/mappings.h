// Lists a kept frame's attempt among the mappers of each shared file that the frame has mapped for writing,
// so that its job fails if one changes while another machine has it mapped too: ties/twice_mapped.h.
#pragma once

#include <memory>

#include "base/lifetime.h"
#include "keeper/protocol.h"
#include "vproc/kernel.h"

namespace vproc::keeper {

class Mappings {
 public:
  // Gives up all other files. True once it is listed for all of those, and `self` is woken when it may be.
  bool follow(Kernel& kernel, Vproc& self, const std::vector<SharedFile>& files);

 private:
  struct Listing {
    SharedFile file;
    std::shared_ptr<bool> is_done = std::make_shared<bool>();
  };

  std::vector<Listing> listings_;
  Lifetime lifetime_;
};

}  // namespace vproc::keeper
