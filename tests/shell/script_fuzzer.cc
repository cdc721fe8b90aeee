// Parses and compiles all of any text, and then runs it for a while, restoring it from its image on the way.
#include "base/invariant.h"
#include "fuzzing.h"
#include "shell/code/library.h"
#include "workbench.h"

namespace vproc {
namespace {

// A command must compile to the same code on the node that it moves to.
void compile_all(std::string_view text, const shell::Aliases& aliases, bool more_may_come) {
  shell::Library here, there;
  try {
    while (!text.empty()) {
      const shell::Compiled compiled = here.compile({"script", 1, text, more_may_come}, aliases);
      const shell::CodePtr copy = there.restore(compiled.code->identity);
      INVARIANT(copy != nullptr && encode(copy->instructions) == encode(compiled.code->instructions),
                "it compiles differently");
      INVARIANT(compiled.length > 0, "the parser makes no progress");
      text.remove_prefix(compiled.length);
    }
  } catch (const shell::SyntaxError&) {
  } catch (const shell::Incomplete&) {
    INVARIANT(more_may_come, "the parser waits for text that cannot come");
  }
}

}  // namespace
}  // namespace vproc

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vproc;
  const std::string text(data, data + size);
  compile_all(text, {}, false);
  compile_all(text,
              {{"a", "b a "}, {"b", "if a; then"}, {"c", "echo '"}, {"e", ""}, {"f", "cat <<x\n$(f)\n"}},
              size % 2 == 0);

  ShellOptions options = tight_limits;
  options.restore_every_step = size % 4 == 0;
  options.slice = 20;
  Workbench bench(options, few_processes);
  bench.start(text.substr(0, text.find('\0')));
  bench.run(150);
  return 0;
}
