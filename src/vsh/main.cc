// vsh: the cluster's shell on one embedded node, with no cluster and no set-up.
#include <cstdlib>

#include "vsh/lone_node.h"

int main(int /*count*/, char** arguments) {
  using namespace vproc::vsh;
  const Front front = Front::start();
  Inheritance inheritance = take_inheritance(arguments);
  LoneNode node(front, {.restore_every_step = std::getenv("VSH_RESTORE_EVERY_STEP") != nullptr});
  node.run(std::move(inheritance));
}
