#include "shell/code/library.h"

#include "shell/code/compiler.h"
#include "shell/syntax/parser.h"

namespace vproc::shell {
namespace {

constexpr std::size_t max_recent_text = 1024;

std::size_t footprint_of_tables(const Code& code) {
  std::size_t bytes = code.instructions.size() * sizeof(Instruction);
  for (const Text& constant : code.constants) bytes += sizeof(Text) + constant.buffer_size();
  for (const Parameter& parameter : code.parameters)
    bytes += sizeof(Parameter) + parameter.name.text.buffer_size();
  for (const ForkSite& site : code.forks) bytes += sizeof(ForkSite) + site.command.buffer_size();
  for (const FunctionSite& site : code.functions) bytes += sizeof(FunctionSite) + site.name.buffer_size();
  for (const Formula& formula : code.formulas) {
    bytes += sizeof(Formula) + formula.steps.size() * sizeof(Formula::Step) +
             (formula.variables.size() + formula.holes.size()) * sizeof(Parameter);
  }
  return bytes;
}

struct Parsed {
  Parser::Context context;
  ast::CommandPtr tree;
  std::size_t length = 0;
  std::uint32_t next_line = 0;

  Parsed(const Unread& unread, const Aliases& aliases) : context{aliases.empty() ? nullptr : &aliases} {
    Parser parser({unread.text, unread.line, unread.more_may_come}, context);
    tree = parser.complete_command();
    length = parser.scanner().offset();
    next_line = parser.scanner().line();
  }

  CodePtr compile(std::string_view file, std::string_view identity) const {
    auto code = std::make_shared<Code>(Compiler::compile(*tree));
    code->file = Text(file);
    code->identity = identity;
    code->footprint += sizeof(Code) + identity.size() + footprint_of_tables(*code);
    return code;
  }
};

}  // namespace

Compiled Library::compile(const Unread& unread, const Aliases& aliases) {
  if (unread.text.size() > max_recent_text || unread.more_may_come || !aliases.empty()) {
    return compile_afresh(unread, aliases);
  }
  auto& recent =
      recent_[XXH3_64bits_withSeed(unread.text.data(), unread.text.size(), unread.line) % recent_.size()];
  if (recent == nullptr || recent->text != unread.text || recent->line != unread.line ||
      recent->compiled.code->file != unread.file) {
    recent = std::make_unique<Recent>(
        Recent{std::string(unread.text), unread.line, compile_afresh(unread, aliases)});
  }
  return recent->compiled;
}

Compiled Library::compile_afresh(const Unread& unread, const Aliases& aliases) {
  const Parsed parsed(unread, aliases);
  const std::string identity =
      encode(Origin{unread.file, unread.line, unread.text.substr(0, parsed.length), parsed.context.used});
  return {codes_.intern(identity, [&] { return parsed.compile(unread.file, identity); }), parsed.length,
          parsed.next_line};
}

CodePtr Library::restore(std::string_view identity) {
  return codes_.intern(identity, [&]() -> CodePtr {
    const std::optional<Origin> origin = decode<Origin>(identity);
    if (!origin) return nullptr;
    try {
      return Parsed({origin->file, origin->line, origin->text}, origin->aliases)
          .compile(origin->file, identity);
    } catch (const SyntaxError&) {
      return nullptr;
    }
  });
}

CodePtr compile_prompt(std::string_view text) {
  Parser::Context context;
  return std::make_shared<Code>(
      Compiler::compile_prompt(Parser({text, 1, false}, context).expandable_text()));
}

}  // namespace vproc::shell
