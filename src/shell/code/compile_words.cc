#include <algorithm>

#include "base/callbacks.h"
#include "shell/code/compiler.h"
#include "shell/error.h"
#include "shell/pattern.h"

namespace vproc::shell {
namespace {

using Form = ast::Parameter::Form;

// The value of a word that is the same every time.
std::optional<std::string> fold(std::span<const ast::Part> parts, WordMode mode) {
  std::string value, pattern;
  for (const ast::Part& part : parts) {
    const auto* literal = std::get_if<ast::Literal>(&part.is);
    if (literal == nullptr || (!part.quoted && literal->text.find('~') != std::string::npos)) return {};
    value += literal->text;
    if (!part.quoted) {
      pattern += literal->text;
    } else if (mode != WordMode::string) {
      append_escaped(pattern, literal->text);
    }
  }
  if (mode == WordMode::fields && has_wildcard(pattern)) return std::nullopt;
  return mode == WordMode::pattern ? pattern : value;
}

const ast::Parameter* plain_scalar(const ast::Part& part) {
  const auto* parameter = std::get_if<ast::Parameter>(&part.is);
  const bool plain = parameter != nullptr && parameter->form == Form::plain;
  return plain && !Parameter::named(parameter->name).is_list() ? parameter : nullptr;
}

// Empty if the expression must be parsed each time, or is wrong and must say so when it is reached.
std::optional<Formula> precompile(const ast::Word& expression) {
  std::string text;
  std::vector<Parameter> holes;
  for (const ast::Part& part : expression) {
    if (const auto* literal = std::get_if<ast::Literal>(&part.is)) {
      text += literal->text;
    } else if (const ast::Parameter* parameter = plain_scalar(part)) {
      text += Formula::hole_mark;
      holes.push_back(Parameter::named(parameter->name));
    } else {
      return std::nullopt;
    }
  }
  try {
    return Formula::compile(text, std::move(holes));
  } catch (const ShellError&) {
    return std::nullopt;
  }
}

}  // namespace

Code Compiler::compile_prompt(const ast::Word& text) {
  Compiler compiler;
  compiler.in_prompt_ = true;
  compiler.word(text, WordMode::string);
  compiler.emit(Op::end);
  return std::move(compiler.code_);
}

std::uint32_t Compiler::read_parameter(std::string_view name) {
  Parameter parameter = Parameter::named(name);
  mentions_.note_variable(name);
  if (parameter.reads_arguments()) mentions_.arguments = true;
  return add(code_.parameters, std::move(parameter));
}

void Compiler::word(Parts parts, WordMode mode, Tildes tildes) {
  if (const std::optional<std::string> constant = fold(parts, mode)) {
    emit(Op::push_constant, 0, add(code_.constants, Text(*constant)));
    return;
  }
  const bool verbatim = mode == WordMode::string || (mode == WordMode::fields && parts.front().quoted);
  if (const ast::Parameter* lone = verbatim && parts.size() == 1 ? plain_scalar(parts.front()) : nullptr) {
    emit(Op::push_parameter, 0, read_parameter(lone->name));
    return;
  }
  emit(Op::open_word, 0, static_cast<std::uint32_t>(mode));
  add_parts(parts, tildes, 0);
  emit(mode == WordMode::fields ? Op::close_fields : Op::close_word);
}

void Compiler::declaration_argument(const ast::Word& word, std::size_t name_size) {
  const std::string_view front = std::get<ast::Literal>(word.front().is).text;
  emit(Op::open_word, 0, static_cast<std::uint32_t>(WordMode::string));
  add_constant(front.substr(0, name_size + 1), 0);
  add_unquoted(front.substr(name_size + 1), true, word.size() == 1, Tildes::after_colons_too, 0);
  add_parts(Parts(word).subspan(1), Tildes::after_colons_too, 0);
  emit(Op::close_word);
}

void Compiler::add_parts(Parts parts, Tildes tildes, Flags literal_flags) {
  for (const ast::Part& part : parts) {
    const Flags flags = part.quoted ? Instruction::quoted : 0;
    std::visit(
        Overloaded{[&](const ast::Literal& literal) {
                     if (part.quoted || in_prompt_) return add_constant(literal.text, flags);
                     add_unquoted(literal.text, &part == &parts.front(), &part == &parts.back(), tildes,
                                  literal_flags);
                   },
                   [&](const ast::Parameter& parameter) { add_parameter(parameter, flags, tildes); },
                   [&](const ast::Arithmetic& arithmetic) { add_arithmetic(arithmetic.expression, flags); },
                   [&](const ast::Substitution& substitution) {
                     code_.omits_substitution |= in_prompt_;
                     if (in_prompt_) return;
                     fork(ForkSite::Kind::substitution, *substitution.body, 0);
                     emit(Op::add_output, flags);
                   }},
        part.is);
  }
}

void Compiler::add_unquoted(std::string_view text, bool starts_word, bool ends_word, Tildes tildes,
                            Flags flags) {
  const bool colons = tildes == Tildes::after_colons_too;
  std::size_t done = 0;
  for (std::size_t at = text.find('~'); at != std::string_view::npos; at = text.find('~', at + 1)) {
    if (at == 0 ? !starts_word : !colons || text[at - 1] != ':') continue;
    const std::size_t end = std::min(text.find_first_of(colons ? "/:" : "/", at), text.size());
    if (end == text.size() && !ends_word) break;  // Part of the login name is quoted or expanded.
    if (at > done) add_constant(text.substr(done, at - done), flags);
    emit(Op::add_tilde, 0, add(code_.constants, Text(text.substr(at, end - at))));
    done = end;
  }
  if (done < text.size()) add_constant(text.substr(done), flags);
}

void Compiler::add_constant(std::string_view text, Flags flags) {
  emit(Op::add_constant, flags, add(code_.constants, Text(text)));
}

void Compiler::add_parameter(const ast::Parameter& parameter, Flags flags, Tildes tildes) {
  if (parameter.form == Form::malformed) return void(emit(Op::fail_malformed));
  const std::uint32_t index = read_parameter(parameter.name);
  const Flags colon = parameter.colon ? Instruction::colon : 0;
  // In quotes it makes a field even if it adds nothing.
  if (flags != 0 && (parameter.form == Form::fallback || parameter.form == Form::alternate))
    add_constant("", flags);
  switch (parameter.form) {
    case Form::length: emit(Op::add_length, flags, index); break;
    case Form::fallback: {
      const Label if_unset = emit(Op::jump_if_unset, colon, index);
      emit(Op::add_parameter, flags, index);
      const Label done = emit(Op::jump);
      land(if_unset);
      add_parts(parameter.operand, tildes, Instruction::splits);
      return land(done);
    }
    case Form::alternate: {
      const Label if_unset = emit(Op::jump_if_unset, colon, index);
      add_parts(parameter.operand, tildes, Instruction::splits);
      return land(if_unset);
    }
    case Form::assign:
    case Form::require: {
      const Label if_set = emit(Op::jump_if_set, colon, index);
      word(parameter.operand, WordMode::string);
      emit(parameter.form == Form::assign ? Op::assign : Op::fail_unset, colon, index);
      land(if_set);
      emit(Op::add_parameter, flags, index);
      break;
    }
    case Form::trim_prefix:
    case Form::trim_suffix:
      word(parameter.operand, WordMode::pattern);
      if (parameter.longest) flags |= Instruction::longest;
      if (parameter.form == Form::trim_suffix) flags |= Instruction::suffix;
      emit(Op::add_trimmed, flags, index);
      break;
    default: emit(Op::add_parameter, flags, index);
  }
}

void Compiler::add_arithmetic(const ast::Word& expression, Flags flags) {
  std::optional<Formula> formula = precompile(expression);
  const bool may_need_text = !formula || !formula->holes.empty();
  std::optional<Label> done;
  if (formula) {
    for (const Parameter& variable : formula->variables) mentions_.note_variable(variable.name.text);
    done = emit(Op::add_formula, flags, add(code_.formulas, std::move(*formula)));
  }
  if (may_need_text) {
    mentions_.numbers = true;
    word(expression, WordMode::string);
    emit(Op::add_arithmetic, flags);
  }
  if (done) land(*done);
}

}  // namespace vproc::shell
