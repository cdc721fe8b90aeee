#include <algorithm>

#include "base/callbacks.h"
#include "shell/code/compiler.h"

namespace vproc::shell {
namespace {

constexpr std::size_t max_command_text = 200;
constexpr std::size_t max_mentions_bytes = 1 << 20;
constexpr std::uint8_t tested = Instruction::tested, last = Instruction::last;

std::uint8_t not_last(std::uint8_t flags) { return flags & tested; }

// Without the braces or list around a lone command.
const ast::Command& innermost(const ast::Command& command) {
  const auto* sequence = std::get_if<ast::Sequence>(&command.is);
  const bool lone = sequence != nullptr && sequence->commands.size() == 1 && command.redirections.empty();
  return lone ? innermost(*sequence->commands.front()) : command;
}

ForkSite::Lists what_is_listed(const ast::Command& stage) {
  const auto* simple = std::get_if<ast::Simple>(&innermost(stage).is);
  if (simple == nullptr || simple->words.empty()) return ForkSite::Lists::nothing;
  const std::optional<std::string> name = constant_value(simple->words.front());
  if (name == "trap" && simple->words.size() == 1) return ForkSite::Lists::traps;
  return name == "jobs" ? ForkSite::Lists::jobs : ForkSite::Lists::nothing;
}

bool is_need(const ast::Command* stage) {
  const auto* simple = std::get_if<ast::Simple>(&innermost(*stage).is);
  return simple != nullptr && !simple->words.empty() && constant_value(simple->words.front()) == "need";
}

std::optional<Parameter> naming_parameter(const ast::Command& command) {
  const auto* simple = std::get_if<ast::Simple>(&command.is);
  if (simple == nullptr || simple->words.empty() || simple->words.front().size() != 1) return std::nullopt;
  const auto* parameter = std::get_if<ast::Parameter>(&simple->words.front().front().is);
  if (parameter == nullptr || parameter->form != ast::Parameter::Form::plain || parameter->name == "*")
    return std::nullopt;
  return Parameter::named(parameter->name == "@" ? "1" : parameter->name);
}

bool is_plain(const ast::Part& part, std::string_view name) {
  const auto* parameter = std::get_if<ast::Parameter>(&part.is);
  return parameter != nullptr && parameter->form == ast::Parameter::Form::plain && parameter->name == name;
}

// Whether expanding it could assign to `name`, or take a leading ~ for the start of a word.
bool may_disturb(const ast::Part& part, std::string_view name) {
  return std::visit(
      Overloaded{[](const ast::Literal& literal) { return literal.text.starts_with('~'); },
                 [](const ast::Substitution&) { return false; },
                 [&](const ast::Parameter& parameter) {
                   return (parameter.form == ast::Parameter::Form::assign && parameter.name == name) ||
                          std::ranges::any_of(parameter.operand,
                                              [&](auto& inner) { return may_disturb(inner, name); });
                 },
                 [&](const ast::Arithmetic& arithmetic) {
                   return std::ranges::any_of(arithmetic.expression, [](const ast::Part& inner) {
                     const auto* literal = std::get_if<ast::Literal>(&inner.is);
                     return literal == nullptr || literal->text.find('=') != std::string::npos;
                   });
                 }},
      part.is);
}

bool may_assign(const ast::Word& word) {
  return std::ranges::any_of(word, [](const ast::Part& part) {
    if (const auto* parameter = std::get_if<ast::Parameter>(&part.is)) {
      return parameter->form == ast::Parameter::Form::assign || may_assign(parameter->operand);
    }
    return std::holds_alternative<ast::Arithmetic>(part.is);
  });
}

}  // namespace

Code Compiler::compile(const ast::Command& command) {
  Compiler compiler;
  compiler.line_ = command.line;
  const auto* sequence = std::get_if<ast::Sequence>(&command.is);
  if (sequence == nullptr || !sequence->commands.empty()) {
    compiler.code_.mentions = compiler.routine([&] { compiler.command(command, 0); });
  } else {
    compiler.emit(Op::end);  // A blank line leaves $? alone.
  }
  return std::move(compiler.code_);
}

Compiler::Label Compiler::emit(Op op, Flags flags, std::uint32_t a, Label b) {
  return add(code_.instructions, {op, flags, a, b, line_});
}

Mentions Compiler::routine(const std::function<void()>& compile_body) {
  Mentions outer = std::exchange(mentions_, {});
  compile_body();
  emit(Op::end);
  mentions_.remove_duplicates();
  // Each routine repeats the mentions of all those inside it, which would take quadratic time and space.
  if (code_.footprint + mentions_.footprint() > max_mentions_bytes) mentions_ = {.anything = true};
  code_.footprint += mentions_.footprint();
  outer.add(mentions_);
  return std::exchange(mentions_, std::move(outer));
}

void Compiler::command(const ast::Command& command, Flags flags) {
  const std::uint32_t outer_line = std::exchange(line_, command.line);
  if (const auto* simple_command = std::get_if<ast::Simple>(&command.is)) {
    const auto target_may_assign = [](const ast::Redirection& each) { return may_assign(*each.target); };
    if (simple_command->words.empty() && std::ranges::any_of(command.redirections, target_may_assign)) {
      redirect_in_subshell(command, flags);
    } else {
      simple(*simple_command, command.redirections, flags);
    }
  } else if (command.redirections.empty()) {
    compound(command, flags);
  } else {
    const std::vector<Label> failures = open_scope(command.redirections, 0);
    compound(command, flags);
    emit(Op::close_scope);
    const Label done = emit(Op::jump);
    for (const Label failure : failures) land(failure);
    emit(Op::close_scope);
    emit(Op::check, flags);
    land(done);
  }
  line_ = outer_line;
}

std::vector<Compiler::Label> Compiler::open_scope(const std::vector<ast::Redirection>& redirections,
                                                  Flags flags) {
  emit(Op::open_scope, flags);
  std::vector<Label> failures;
  for (const ast::Redirection& redirection : redirections) {
    word(*redirection.target, WordMode::string);
    failures.push_back(
        emit(Op::redirect, flags | static_cast<Flags>(redirection.kind), redirection.descriptor));
  }
  return failures;
}

void Compiler::simple(const ast::Simple& simple, const std::vector<ast::Redirection>& redirections,
                      Flags flags) {
  if (&simple != named_at_fork_) mentions_.note_command(simple.words);
  const std::size_t name = skip_command_builtin(simple.words);
  const bool declares =
      name < simple.words.size() && is_declaration(constant_value(simple.words[name]).value_or(""));
  for (const ast::Word& argument : simple.words) {
    if (const std::size_t size = declares ? assigned_name(argument).size() : 0; size > 0) {
      declaration_argument(argument, size);
    } else {
      word(argument, WordMode::fields);
    }
  }
  const bool scoped = !redirections.empty() || (!simple.words.empty() && !simple.assignments.empty());
  std::vector<Label> failures;
  if (scoped) failures = open_scope(redirections, Instruction::scoped);
  for (const ast::Assignment& each : simple.assignments) {
    assignment(each, simple.words.empty() ? Op::assign : Op::assign_scoped);
  }
  emit(Op::call, flags | (scoped ? Instruction::scoped : 0));
  for (const Label failure : failures) land(failure);
  if (scoped) emit(Op::close_scope);
  emit(Op::check, flags);
}

// With no command name, redirections are made in a subshell (XCU 2.9.1). Only an assignment could tell.
void Compiler::redirect_in_subshell(const ast::Command& command, Flags flags) {
  ForkSite site{.command = Text(command.text.substr(0, max_command_text))};
  const Label start = emit(Op::fork, flags);
  site.stages.push_back(here());
  site.mentions = routine([&] { simple({}, command.redirections, last); });
  code_.instructions[start].a = add(code_.forks, std::move(site));
  land(start);
  const Label failure = emit(Op::jump_if_failure);
  simple(std::get<ast::Simple>(command.is), {}, flags);
  land(failure);
  emit(Op::check, flags);
}

void Compiler::assignment(const ast::Assignment& assignment, Op op) {
  Parts value = assignment.value;
  const Parameter target = Parameter::named(assignment.name);
  if (op == Op::assign && target.kind == Parameter::Kind::variable && value.size() > 1 &&
      is_plain(value.front(), assignment.name) && std::ranges::none_of(value, [&](const ast::Part& part) {
        return may_disturb(part, assignment.name);
      })) {
    op = Op::append;
    value = value.subspan(1);
    mentions_.note_variable(assignment.name);
  }
  mentions_.note_assignment(assignment.name);
  word(value, WordMode::string, Tildes::after_colons_too);
  emit(op, Instruction::traced, add(code_.parameters, target));
}

void Compiler::fork(ForkSite::Kind kind, const ast::Command& body, Flags flags) {
  ForkSite site{.kind = kind, .command = Text(body.text.substr(0, max_command_text))};
  std::vector<const ast::Command*> stages{&body};
  const auto* pipeline = std::get_if<ast::Pipeline>(&body.is);
  if (pipeline != nullptr) {
    stages.clear();
    for (const ast::CommandPtr& stage : pipeline->stages) stages.push_back(stage.get());
  }
  site.first_stage_lists = what_is_listed(*stages.front());
  site.waits_for_room = std::ranges::any_of(stages, is_need);
  site.command_name = naming_parameter(body);
  if (site.command_name) {
    named_at_fork_ = &std::get<ast::Simple>(body.is);
    mentions_.anything = true;  // For a fork around this one, it is too early to look.
  }
  const Label start = emit(Op::fork, flags);
  for (const ast::Command* stage : stages) {
    site.stages.push_back(here());
    site.mentions.add(routine([&] { forked_stage(*stage); }));
  }
  code_.instructions[start].a = add(code_.forks, std::move(site));
  land(start);
}

// A stage is a subshell already, so parentheses around all of it need no second fork.
void Compiler::forked_stage(const ast::Command& stage) {
  const ast::Command& whole = innermost(stage);
  const auto* parenthesized = std::get_if<ast::Subshell>(&whole.is);
  if (parenthesized == nullptr) return command(whole, last);
  std::vector<Label> failures;
  if (!whole.redirections.empty()) {
    failures = open_scope(whole.redirections, 0);
    emit(Op::keep_scope);
  }
  forked_stage(*parenthesized->body);

  for (const Label failure : failures) land(failure);
}

void Compiler::compound(const ast::Command& node, Flags flags) {
  const auto run_forked = [&](ForkSite::Kind kind, const ast::Command& body) {
    fork(kind, body, flags);
    emit(Op::check, flags);
  };
  std::visit(
      Overloaded{
          [](const ast::Simple&) {},
          [&](const ast::Pipeline&) { run_forked(ForkSite::Kind::foreground, node); },
          [&](const ast::Subshell& subshell) { run_forked(ForkSite::Kind::foreground, *subshell.body); },
          [&](const ast::Background& job) { run_forked(ForkSite::Kind::background, *job.body); },
          [&](const ast::Not& negation) {
            command(*negation.body, tested);
            emit(Op::negate);
          },
          [&](const ast::AndOr& chain) { and_or(chain, flags); },
          [&](const ast::If& clause) { if_clause(clause, flags); },
          [&](const ast::Case& clause) { case_clause(clause, flags); },
          [&](const ast::Sequence& sequence) {
            if (sequence.commands.empty()) emit(Op::set_status);
            for (const ast::CommandPtr& each : sequence.commands) {
              command(*each, each == sequence.commands.back() ? flags : not_last(flags));
            }
          },
          [&](const ast::While& clause) {
            const Label open = emit(Op::open_loop);
            command(*clause.condition, tested);
            loop(*clause.body, flags, open, emit(clause.until ? Op::jump_if_success : Op::jump_if_failure));
          },
          [&](const ast::For& clause) {
            mentions_.note_assignment(clause.name);
            for (const ast::Word& item : clause.words) word(item, WordMode::fields);
            const Label open = emit(Op::open_loop);
            loop(*clause.body, flags, open,
                 emit(Op::next_item, 0, add(code_.parameters, Parameter::named(clause.name))));
          },
          [&](const ast::Function& function) {
            const Label define = emit(Op::define);
            FunctionSite site{Text(function.name), here(), routine([&] { command(*function.body, 0); })};
            code_.instructions[define].a = add(code_.functions, std::move(site));
            land(define);
          }},
      node.is);
}

void Compiler::and_or(const ast::AndOr& chain, Flags flags) {
  command(*chain.first, tested);
  for (const ast::AndOr::Next& next : chain.rest) {
    const Label skip = emit(next.on_success ? Op::jump_if_failure : Op::jump_if_success);
    command(*next.command, &next == &chain.rest.back() ? flags : tested);
    land(skip);
  }
}

void Compiler::if_clause(const ast::If& clause, Flags flags) {
  std::vector<Label> exits;
  for (const ast::If::Branch& branch : clause.branches) {
    command(*branch.condition, tested);
    const Label skip = emit(Op::jump_if_failure);
    command(*branch.body, flags);
    exits.push_back(emit(Op::jump));
    land(skip);
  }
  if (clause.otherwise != nullptr) {
    command(*clause.otherwise, flags);
  } else {
    emit(Op::set_status);
  }
  for (const Label exit : exits) land(exit);
}

// The rest of a loop, once the code that decides whether to `leave` it is in place.
void Compiler::loop(const ast::Command& body, Flags flags, Label open, Label leave) {
  command(body, not_last(flags));
  const Label repeat = emit(Op::repeat, 0, 0, open + 1);
  code_.instructions[open].a = repeat;
  land(leave);
  emit(Op::close_loop);
  land(open);
}

void Compiler::case_clause(const ast::Case& clause, Flags flags) {
  word(clause.subject, WordMode::string);
  std::vector<std::vector<Label>> matches;
  for (const ast::Case::Item& item : clause.items) {
    std::vector<Label> jumps;
    for (const ast::Word& pattern : item.patterns) {
      word(pattern, WordMode::pattern);
      jumps.push_back(emit(Op::jump_if_match));
    }
    matches.push_back(std::move(jumps));
  }
  emit(Op::drop);
  emit(Op::set_status);
  std::vector<Label> exits{emit(Op::jump)};
  for (std::size_t index = 0; index < clause.items.size(); ++index) {
    const ast::Case::Item& item = clause.items[index];
    for (const Label match : matches[index]) land(match);
    command(*item.body, item.falls_through ? not_last(flags) : flags);
    if (!item.falls_through) exits.push_back(emit(Op::jump));
  }
  for (const Label exit : exits) land(exit);
}

}  // namespace vproc::shell
