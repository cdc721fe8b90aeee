// Token recognition (XCU 2.3): operators, aliases and the bodies of here-documents.
#include <fmt/core.h>

#include <algorithm>

#include "shell/syntax/parser.h"
#include "shell/text.h"

namespace vproc::shell {
namespace {

// Each prefix of an operator is an operator.
constexpr auto operators = std::to_array<std::string_view>(
    {"&", "&&", "|", "||", ";", ";;", ";&", "(", ")", "<", "<<", "<<-", "<&", "<>", ">", ">>", ">&", ">|"});

}  // namespace

bool is_reserved_word(std::string_view word) {
  constexpr auto reserved =
      std::to_array<std::string_view>({"!", "{", "}", "case", "do", "done", "elif", "else", "esac", "fi",
                                       "for", "if", "in", "then", "until", "while"});
  return std::ranges::find(reserved, word) != reserved.end();
}

// A word that follows an alias which ends in a blank is looked up too, wherever it stands in the grammar.
void Parser::advance(Within within) {
  scan_token(within);
  const std::string* text = token_.may_be_alias ? ast::bare_text(token_.word) : nullptr;
  if (text != nullptr && !is_reserved_word(*text)) expand_aliases(false, within);
}

void Parser::scan_token(Within within) {
  charge(bytes_per_node);
  previous_end_ = in_.offset();
  while (in_.take_if(' ') || in_.take_if('\t')) continue;
  if (in_.peek() == '#') {
    while (in_.peek_raw() != '\n' && in_.peek_raw() != Scanner::end) in_.take_raw();
  }
  token_ = Token{.may_be_alias = in_.drop_finished_aliases(), .begin = in_.offset(), .line = in_.line()};
  const int c = in_.peek();
  if (c == Scanner::end || c == '\n') {
    in_.take_raw();
    token_.kind = c == '\n' ? Token::Kind::newline : Token::Kind::end;
    return read_here_documents();
  }
  if (std::string_view("&|;()<>").find(static_cast<char>(c)) != std::string_view::npos) return scan_symbol();

  ast::Word word;
  scan_word(word, within, false);
  const std::string* text = ast::bare_text(word);
  if (text != nullptr && text->size() == 1 && is_digit(text->front()) &&
      (in_.peek() == '<' || in_.peek() == '>')) {
    token_.descriptor = text->front() - '0';
    return scan_symbol();
  }
  token_.kind = Token::Kind::word;
  token_.word = std::move(word);
}

void Parser::scan_symbol() {
  for (std::string text;; in_.take()) {
    text += static_cast<char>(in_.peek());
    const auto* longer = std::ranges::find(operators, text);
    if (longer == operators.end()) break;
    token_.symbol = *longer;
  }
  const bool redirects = token_.symbol[0] == '<' || token_.symbol[0] == '>';
  token_.kind = redirects ? Token::Kind::redirection : Token::Kind::symbol;
}

void Parser::expand_aliases(bool command_position, Within within) {
  if (context_.aliases == nullptr) return;
  while (token_.kind == Token::Kind::word && (command_position || token_.may_be_alias)) {
    const std::string* name = ast::bare_text(token_.word);
    if (name == nullptr || (command_position && is_reserved_word(*name)) || in_.is_splicing(*name)) return;
    const auto alias = context_.aliases->find(*name);
    if (alias == context_.aliases->end()) return;
    charge(4 * alias->second.size());
    context_.used.insert(*alias);
    in_.splice(alias->first, alias->second);
    const std::size_t begin = token_.begin;
    scan_token(within);
    token_.begin = begin;
    token_.may_be_alias = true;
  }
}

void Parser::skip_newlines() {
  while (token_.kind == Token::Kind::newline) advance();
}

void Parser::seek_command() {
  for (expand_aliases(true); token_.kind == Token::Kind::newline; expand_aliases(true)) advance();
}

bool Parser::at(std::string_view symbol_or_reserved_word) const {
  if (token_.kind == Token::Kind::symbol) return token_.symbol == symbol_or_reserved_word;
  const std::string* text = ast::bare_text(token_.word);
  return text != nullptr && *text == symbol_or_reserved_word;
}

bool Parser::accept(std::string_view symbol_or_reserved_word) {
  if (!at(symbol_or_reserved_word)) return false;
  advance();
  return true;
}

void Parser::expect(std::string_view symbol_or_reserved_word) {
  if (!accept(symbol_or_reserved_word)) unexpected(symbol_or_reserved_word);
}

ast::Word Parser::take_word() {
  expand_aliases(false);
  if (token_.kind != Token::Kind::word) unexpected();
  ast::Word word = std::move(token_.word);
  advance();
  return word;
}

void Parser::unexpected(std::string_view expecting) const {
  const std::string* text = ast::bare_text(token_.word);
  std::string message;
  switch (token_.kind) {
    case Token::Kind::end: message = "end of file"; break;
    case Token::Kind::newline: message = "newline"; break;
    case Token::Kind::word: message = text != nullptr ? fmt::format("\"{}\"", *text) : "word"; break;
    default: message = fmt::format("\"{}\"", token_.symbol);
  }
  message += " unexpected";
  if (!expecting.empty()) message += fmt::format(" (expecting \"{}\")", expecting);
  throw SyntaxError{std::move(message), token_.line};
}

void Parser::read_here_documents() {
  for (const HereDocument& document : std::exchange(here_documents_, {})) {
    const std::uint32_t line = in_.line();
    std::string text = awaiting(document.delimiter, [&] { return here_document_text(document); });
    charge(2 * text.size());
    if (document.expand) {
      const Nesting nesting(*this);
      *document.body = Parser({context_.inner_texts.emplace_back(std::move(text)), line, false}, context_)
                           .expandable_text();
    } else {
      document.body->push_back({ast::Literal{std::move(text)}, true});
    }
  }
}

std::string Parser::here_document_text(const HereDocument& document) {
  std::string text;
  while (in_.peek_raw() != Scanner::end) {
    while (document.strip_tabs && in_.peek_raw() == '\t') in_.take_raw();
    const std::size_t start = text.size();
    int c = in_.take_raw();
    for (; c != '\n' && c != Scanner::end; c = in_.take_raw()) {
      text += static_cast<char>(c);
      const bool escapes = c == '\\' && document.expand && in_.peek_raw() != Scanner::end;
      if (escapes) text += static_cast<char>(in_.take_raw());
    }
    if (std::string_view(text).substr(start) == document.delimiter) {
      text.resize(start);
      break;
    }
    if (c == '\n') text += '\n';
  }
  return text;
}

}  // namespace vproc::shell
