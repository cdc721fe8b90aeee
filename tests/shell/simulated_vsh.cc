// simulated-vsh SEED SCRIPT: runs the script on a simulated cluster that keeps moving its processes.
#include <fstream>
#include <iostream>
#include <sstream>

#include "sim/shells/shell_cluster.h"

int main(int count, char** arguments) {
  using namespace vproc;
  if (count != 3) {
    std::cerr << "usage: simulated-vsh SEED SCRIPT\n";
    return 2;
  }
  std::ostringstream script;
  script << std::ifstream(arguments[2]).rdbuf();

  // With one instruction a slice, a move can fall between any two.
  sim::ShellCluster farm({.nodes = 4, .seed = std::stoull(arguments[1]), .node = {.slices_per_turn = 1}},
                         {.slice = 1});
  farm.disk.create("/script")->bytes = script.str();
  farm.start([](Streams&, ShellHost& shell, Descriptors descriptors) {
    return shell.start(
        {.arguments = {"vsh", "/script"}, .directory = "/tmp", .descriptors = std::move(descriptors)});
  });
  farm.shuffle(200us);
  if (!farm.finish()) std::cout << "(still running)";
  std::cout << farm.devices.output;
  std::cerr << farm.devices.errors;
  return farm.status().value_or(Status::node_failure()).shell_code();
}
