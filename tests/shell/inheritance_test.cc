// A fork leaves behind the variables that its child cannot read. Generated scripts must not be able to tell.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>
#include <regex>

#include "shell/builtins/builtin.h"
#include "sim/shells/shell_cluster.h"

namespace vproc {
namespace {

// There are few variables, since a shell that has many shares them all with its children.
constexpr std::string_view prelude = R"sh(
scene=sh010 take=7 prompt='<$scene>' name=PS4 word=frame runner=need wrapper=setsid both='1 frame'
padded=$(printf %200s 12) operand=padded HOME=/tmp CDPATH=/
frame() { echo "frame $scene.${take:-none} $*"; }
echo 'echo "dot $scene"' >/tmp/part; echo "$prompt" >/tmp/prompt
set -- -a first second
)sh";

// A need that no node could meet is the only kind that is sure not to be held.
constexpr auto need_options = std::to_array<std::string_view>({"--hold -t absent",
                                                               "-c 1",
                                                               "-c1",
                                                               "-m 16M",
                                                               "-r seat=1",
                                                               "-t fast",
                                                               "-i /tmp/part",
                                                               "-o /tmp/prompt",
                                                               "--retry 1",
                                                               "--retry=1",
                                                               "--retry 1 --on fail",
                                                               "--timeout 60",
                                                               "--timeout=60",
                                                               "--evict park",
                                                               "--evict TERM:5",
                                                               "--name echo",
                                                               "--name --",
                                                               R"(--name "$name")",
                                                               "--log /tmp/log",
                                                               "--local-tmp",
                                                               "--each 1",
                                                               "--each=2 --chunk 1",
                                                               "--retry 1 --keep"});
constexpr auto runners = std::to_array<std::string_view>(
    {"need", "need", "need", "command need", "command -p need", "exec need", "exec -- need", "setsid -w need",
     "exec setsid -w need", "need need", "$runner", "exec $runner", "$wrapper -w need", "eval need"});
constexpr auto commands_of_needs =
    std::to_array<std::string_view>({"frame", "frame", "-- frame", R"(frame "$@")", "$word", "-c $both",
                                     "eval 'echo $scene'", ". /tmp/part"});
constexpr auto statements = std::to_array<std::string_view>(
    {": ${take:=0}; echo $take",
     ". /tmp/part",
     "for each; do echo $each; continue; done",
     "while true; do frame; break; done",
     "eval 'echo $scene'",
     "false || exit $take",
     "f() { return $take; }; f",
     "f() { local take; frame; }; f",
     "f() { local -; local 'take=8'; frame; }; f",
     "cd; pwd -L; cd -P tmp; cd -; pwd -P",
     "frame & wait -n -p ended; echo $WAIT_REASON",
     "jobs -l; jobs -p",
     "type frame; command -v frame; command -V frame; hash -r",
     "alias f=frame; trap f EXIT",
     "unalias -a; frame",
     R"(printf '%s\n' "${#scene}" "${scene%0}" ~ $#)",
     "read -r line </tmp/part; echo $line",
     "umask 0$take; umask -S; ulimit -z; times >/dev/null",
     "trap frame EXIT",
     "trap -- 'echo $1 $scene' USR1; kill -s USR1 $VPID",
     R"(trap "$word" EXIT)",
     "fg || bg",
     "migrate 1; whereami; frame",
     R"(vpnotice "$scene"; vptmp; vpoutput)",
     R"(vpinput; echo $?)",
     R"(vpafter; echo $?)",
     R"(vpscript "/$scene"; echo $?)",
     R"(vpkept; echo "$? $vp_notes")",
     R"(test "$take" = 7 && [ -n "$scene" ])",
     "export scene; export -p",
     "readonly take; readonly -p",
     "unset -v take; unset -f f; frame",
     "set | while read -r line; do case $line in scene=*) echo $line; esac; done",
     "set -u; shift; frame $1",
     "getopts a: letter; echo $letter $OPTARG $OPTIND",
     "echo $((take * 2)) $(($operand + 1))",
     "PS4=$prompt; set -x; :",
     "export PS4=$prompt; set -x; :",
     "export 'PS4=$scene'; set -x; :",
     "read -r PS4 </tmp/prompt; set -x; :",
     "read -r $name </tmp/prompt; set -x; :",
     "for PS4 in $prompt; do set -x; :; done",
     "unset PS4; : ${PS4=$prompt}; set -x; :"});
constexpr auto forks =
    std::to_array<std::string_view>({"{{ {}; }} & wait $!", "( {} ) & wait $!", "( {} )", "echo \"$( {} )\"",
                                     ": | {{ {}; }}", "work() {{ {}; }}; work \"$@\" & wait $!"});

class Author {
 public:
  explicit Author(std::uint64_t seed) : random_(seed) {}

  std::string script() {
    std::string text(prelude);
    for (int line = 0; line < 8; ++line) text += forked() + "; echo \"status $?\"\n";
    return text +
           ": >>/tmp/log; while read -r line; do case $line in frame*) echo $line; esac; done </tmp/log";
  }

 private:
  std::string_view one_of(std::span<const std::string_view> choices) {
    return choices[random_() % choices.size()];
  }
  std::string need() {
    std::string text(one_of(runners));
    for (auto left = random_() % 3; left > 0; --left) text += fmt::format(" {}", one_of(need_options));
    return fmt::format("{} {}", text, one_of(commands_of_needs));
  }
  std::string forked() {
    if (random_() % 4 == 0) return need() + " & wait $!";
    std::string text = random_() % 3 == 0 ? need() : std::string(one_of(statements));
    for (auto left = 1 + random_() % 2; left > 0; --left)
      text = fmt::format(fmt::runtime(one_of(forks)), text);
    return text;
  }

  std::mt19937_64 random_;
};

std::string outcome_of(const std::string& script, int nodes, std::uint64_t seed = 1) {
  const auto capacity = [](NodeId) { return Capacity{.cores = 4, .memory = 1 << 30, .tags = {"fast"}}; };
  sim::ShellCluster farm({.nodes = nodes, .seed = seed, .capacity = capacity});
  farm.start(script);
  EXPECT_TRUE(farm.finish()) << script;
  return farm.devices.output + farm.devices.errors;
}

// A shell that has an alias gives its children everything.
TEST(ShellInheritance, FarChildrenSeeWhatTheyWouldWithEveryVariableInOnePlace) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    const std::string script = Author(seed).script();
    const std::string expected = outcome_of("alias unused=:" + script, 1);
    ASSERT_NE(expected.find("status 0"), std::string::npos) << script << expected;
    ASSERT_EQ(outcome_of(script, 4, seed), expected) << "seed " << seed << script;
  }
}

TEST(ShellInheritance, TheScriptsHaveEveryBuiltin) {
  using namespace shell;
  const std::string words = std::regex_replace(
      fmt::format(" {} {} ", fmt::join(statements, " "), fmt::join(runners, " ")), std::regex(";"), " ");
  for (const auto table :
       {control_builtins(), variable_builtins(), lookup_builtins(), directory_builtins(), input_builtins(),
        output_builtins(), test_builtins(), job_builtins(), signal_builtins(), resource_builtins()}) {
    for (const Builtin& builtin : table)
      EXPECT_NE(words.find(fmt::format(" {} ", builtin.name)), std::string::npos) << builtin.name;
  }
}

TEST(ShellInheritance, TheScriptsHaveEveryOptionOfNeed) {
  const std::string usage = outcome_of("need --help", 1);
  const std::string words = fmt::format(" {} ", fmt::join(need_options, " "));
  const std::regex option(R"(\[(--?[a-z][-a-z]*))");
  const std::sregex_iterator first(usage.begin(), usage.end(), option), end;
  EXPECT_GE(std::distance(first, end), 13) << usage;
  for (auto found = first; found != end; ++found)
    EXPECT_NE(words.find(fmt::format(" {} ", found->str(1))), std::string::npos) << found->str(1);
}

}  // namespace
}  // namespace vproc
