#include "shell/syntax/parser.h"

#include <algorithm>

#include "shell/text.h"

namespace vproc::shell {
namespace {

constexpr int max_nesting = 250;
constexpr std::size_t max_function_name = 255;
constexpr std::size_t max_bytes = std::size_t{192} << 20;  // Enough for the PIDs of the largest job as words.

std::optional<ast::Assignment> as_assignment(ast::Word& word) {
  std::string name(ast::assigned_name(word));
  if (name.empty()) return std::nullopt;
  if (std::get<ast::Literal>(word.front().is).text.erase(0, name.size() + 1).empty())
    word.erase(word.begin());
  return ast::Assignment{std::move(name), std::move(word)};
}

ast::Redirection::Kind kind_of_redirection(std::string_view symbol) {
  using enum ast::Redirection::Kind;
  if (symbol.starts_with("<<")) return here_document;
  if (symbol.ends_with('&')) return duplicate;
  if (symbol == "<>") return read_write;
  if (symbol == ">>") return append;
  if (symbol == ">|") return clobber;
  return symbol == "<" ? read : write;
}

}  // namespace

Parser::Nesting::Nesting(Parser& parser) : depth_(parser.context_.depth) {
  if (depth_ == max_nesting) parser.in_.fail("nested too deeply");
  ++depth_;
}

void Parser::charge(std::size_t bytes) {
  if ((context_.bytes += bytes) > max_bytes) in_.fail("the command is too long");
}

ast::CommandPtr Parser::complete_command() {
  advance();
  ast::CommandPtr commands = list(true);
  if (token_.kind != Token::Kind::newline && token_.kind != Token::Kind::end) unexpected();
  return commands;
}

ast::CommandPtr Parser::start_command() const {
  auto command = std::make_unique<ast::Command>();
  command->line = token_.line;
  command->text = in_.slice(token_.begin, token_.begin);
  return command;
}

void Parser::end_command(ast::Command& command) const {
  const std::size_t begin = command.text.data() - in_.slice(0, 0).data();
  command.text = in_.slice(begin, std::max(begin, previous_end_));
}

bool Parser::at_end_of_list() const {
  constexpr std::array closers{")", ";;", ";&", "}", "then", "else", "elif", "fi", "do", "done", "esac"};
  return token_.kind == Token::Kind::end || std::ranges::any_of(closers, [&](auto word) { return at(word); });
}

ast::CommandPtr Parser::list(bool top_level) {
  ast::CommandPtr result = start_command();
  auto& commands = result->is.emplace<ast::Sequence>().commands;
  while (true) {
    expand_aliases(true);
    if (token_.kind == Token::Kind::newline) {
      if (top_level && !in_.has_spliced_text()) break;
      advance();
      continue;
    }
    if (at_end_of_list()) break;
    commands.push_back(and_or());
    if (at("&")) {
      ast::CommandPtr background = start_command();
      background->line = commands.back()->line;
      background->is = ast::Background{std::move(commands.back())};
      commands.back() = std::move(background);
    }
    if (!accept("&") && !accept(";") && token_.kind != Token::Kind::newline) break;
  }
  end_command(*result);
  return result;
}

// A list that may not be empty, inside a construct that `closer` will end.
ast::CommandPtr Parser::body(std::string_view closer) {
  ast::CommandPtr commands = awaiting(closer, [&] { return list(false); });
  if (std::get<ast::Sequence>(commands->is).commands.empty()) unexpected();
  return commands;
}

ast::CommandPtr Parser::and_or() {
  ast::CommandPtr result = start_command();
  ast::AndOr chain{pipeline()};
  while (at("&&") || at("||")) {
    const bool on_success = at("&&");
    advance();
    seek_command();
    chain.rest.push_back({on_success, pipeline()});
  }
  if (chain.rest.empty()) return std::move(chain.first);
  result->is = std::move(chain);
  end_command(*result);
  return result;
}

ast::CommandPtr Parser::pipeline() {
  ast::CommandPtr negation = at("!") ? start_command() : nullptr;
  if (negation != nullptr) {
    advance();
    expand_aliases(true);
  }
  ast::CommandPtr result = start_command();
  auto& stages = result->is.emplace<ast::Pipeline>().stages;
  stages.push_back(command());
  while (accept("|")) {
    seek_command();
    stages.push_back(command());
  }
  end_command(*result);
  if (stages.size() == 1) result = ast::CommandPtr(std::move(stages.front()));
  if (negation == nullptr) return result;
  negation->is = ast::Not{std::move(result)};
  end_command(*negation);
  return negation;
}

ast::CommandPtr Parser::command() {
  const Nesting nesting(*this);
  ast::CommandPtr result = start_command();
  if (compound(*result)) {
    while (token_.kind == Token::Kind::redirection) result->redirections.push_back(redirection());
  } else {
    simple_or_function(*result);
  }
  end_command(*result);
  return result;
}

bool Parser::compound(ast::Command& command) {
  if (accept("(")) {
    command.is = ast::Subshell{body(")")};
    expect(")");
  } else if (accept("{")) {
    command.is = std::move(body("}")->is);
    expect("}");
  } else if (at("while") || at("until")) {
    auto& loop = command.is.emplace<ast::While>();
    loop.until = at("until");
    advance();
    loop.condition = body("do");
    expect("do");
    loop.body = body("done");
    expect("done");
  } else if (accept("if")) {
    command.is = if_clause();
  } else if (accept("for")) {
    command.is = for_clause();
  } else if (accept("case")) {
    command.is = awaiting("esac", [&] { return case_clause(); });
  } else {
    return false;
  }
  return true;
}

ast::If Parser::if_clause() {
  ast::If result;
  do {
    ast::CommandPtr condition = body("then");
    expect("then");
    result.branches.push_back({std::move(condition), body("fi")});
  } while (accept("elif"));
  if (accept("else")) result.otherwise = body("fi");
  expect("fi");
  return result;
}

ast::For Parser::for_clause() {
  expand_aliases(false);
  const std::string* name = token_.kind == Token::Kind::word ? ast::bare_text(token_.word) : nullptr;
  if (name == nullptr || !is_name(*name)) in_.fail("Bad for loop variable");
  ast::For result{*name};
  advance();
  skip_newlines();
  expand_aliases(false);
  if (accept("in")) {
    while (token_.kind == Token::Kind::word) result.words.push_back(take_word());
    if (!at(";") && token_.kind != Token::Kind::newline) unexpected();
  } else {
    result.words.emplace_back().push_back({ast::Parameter{"@"}, true});
  }
  accept(";");
  seek_command();
  expect("do");
  result.body = body("done");
  expect("done");
  return result;
}

ast::Case Parser::case_clause() {
  ast::Case result{take_word()};
  skip_newlines();
  expect("in");
  for (skip_newlines(); !at("esac"); skip_newlines()) {
    ast::Case::Item& item = result.items.emplace_back();
    accept("(");
    do item.patterns.push_back(take_word());
    while (accept("|"));
    expect(")");
    item.body = list(false);
    item.falls_through = at(";&");
    if (!at("esac") && !accept(";&")) expect(";;");
  }
  advance();
  return result;
}

void Parser::simple_or_function(ast::Command& command) {
  const std::string* first = token_.kind == Token::Kind::word ? ast::bare_text(token_.word) : nullptr;
  if (first != nullptr && is_reserved_word(*first)) unexpected();
  ast::Simple simple;
  bool empty = true;
  for (;; empty = false) {
    expand_aliases(simple.words.empty());
    if (token_.kind == Token::Kind::redirection) {
      command.redirections.push_back(redirection());
    } else if (token_.kind != Token::Kind::word) {
      break;
    } else if (auto assignment = simple.words.empty() ? as_assignment(token_.word) : std::nullopt) {
      simple.assignments.push_back(std::move(*assignment));
      advance();
    } else {
      simple.words.push_back(take_word());
    }
  }
  if (empty) unexpected();
  if (!at("(") || simple.words.size() != 1 || !simple.assignments.empty() || !command.redirections.empty()) {
    command.is = std::move(simple);
    return;
  }
  advance();
  expect(")");
  const std::string* name = ast::bare_text(simple.words.front());
  if (name == nullptr || name->size() > max_function_name || !is_name(*name)) in_.fail("Bad function name");
  seek_command();
  command.is = ast::Function{*name, this->command()};
}

ast::Redirection Parser::redirection() {
  const std::string_view symbol = token_.symbol;
  ast::Redirection result{kind_of_redirection(symbol), token_.descriptor.value_or(symbol[0] == '<' ? 0 : 1),
                          std::make_shared<ast::Word>()};
  if (result.kind != ast::Redirection::Kind::here_document) {
    advance();
    *result.target = take_word();
    return result;
  }
  advance(Within::delimiter);
  if (token_.kind != Token::Kind::word) unexpected();
  HereDocument document{.strip_tabs = symbol == "<<-", .body = result.target};
  for (const ast::Part& part : token_.word) {
    document.delimiter += std::get<ast::Literal>(part.is).text;
    if (part.quoted) document.expand = false;
  }
  here_documents_.push_back(std::move(document));
  advance();
  return result;
}

}  // namespace vproc::shell
