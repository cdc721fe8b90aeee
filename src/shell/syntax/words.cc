// The insides of a word (XCU 2.2 and 2.6): quotes, and everything that starts with $ or `.
#include <algorithm>

#include "shell/escapes.h"
#include "shell/syntax/parser.h"
#include "shell/text.h"

namespace vproc::shell {
namespace {

bool is_one_of(int c, std::string_view set) {
  return c > 0 && set.find(static_cast<char>(c)) != std::string_view::npos;
}

std::string& literal_at_end(ast::Word& word, bool quoted) {
  if (word.empty() || word.back().quoted != quoted || !std::holds_alternative<ast::Literal>(word.back().is)) {
    word.push_back({ast::Literal{}, quoted});
  }
  return std::get<ast::Literal>(word.back().is).text;
}

}  // namespace

ast::Word Parser::expandable_text() {
  ast::Word word;
  scan_word(word, Within::here_document, true);
  return word;
}

// Consumes the closing character, unless it is the start of the next token.
bool Parser::ends_word(int c, Within within, int& parentheses) {
  switch (within) {
    case Within::word:
    case Within::delimiter: return c == Scanner::end || is_one_of(c, " \t\n&|;()<>");
    case Within::here_document: return c == Scanner::end;
    case Within::double_quotes:
      if (c == Scanner::end) in_.fail("Unterminated quoted string");
      return in_.take_if('"');
    case Within::braces:
      if (c == Scanner::end) in_.fail("Missing '}'");
      return in_.take_if('}');
    case Within::arithmetic:
      if (c == Scanner::end) in_.fail("Missing '))'");
      parentheses += static_cast<int>(c == '(') - static_cast<int>(c == ')');
      if (parentheses >= 0) return false;
      in_.take();
      if (!in_.take_if(')')) in_.fail("Missing '))'");
      return true;
  }
  return true;
}

void Parser::scan_word(ast::Word& word, Within within, bool quoted) {
  const Nesting nesting(*this);
  const bool expands = within != Within::delimiter;
  const std::size_t cost_of_character = within == Within::arithmetic      ? 64
                                        : within == Within::here_document ? 1
                                                                          : 16;
  for (int parentheses = 0; !ends_word(in_.peek(), within, parentheses);) {
    const int c = in_.take_raw();
    const std::size_t parts = word.size();
    if (c == '\\') {
      scan_backslash(word, within, quoted);
    } else if (c == '\'' && !quoted) {
      const std::string text = single_quoted(false);
      literal_at_end(word, true) += text;
    } else if (c == '"' && within != Within::here_document) {
      awaiting("\"", [&] { scan_double_quotes(word, within); });
    } else if (c == '$' && expands) {
      scan_dollar(word, quoted);
    } else if (c == '`' && expands) {
      word.push_back({backquotes(quoted && within != Within::here_document), quoted});
    } else if (c != '\0') {
      literal_at_end(word, quoted) += static_cast<char>(c);
    }
    charge((word.size() - parts) * bytes_per_node + cost_of_character);
  }
}

void Parser::scan_backslash(ast::Word& word, Within within, bool quoted) {
  const int c = in_.peek_raw();
  const bool escapes = quoted ? is_one_of(c, "$`\\") || (c == '"' && within != Within::here_document) ||
                                    (c == '}' && within == Within::braces)
                              : c != Scanner::end;
  literal_at_end(word, true) += static_cast<char>(escapes ? in_.take_raw() : '\\');
}

void Parser::scan_double_quotes(ast::Word& word, Within within) {
  // "" is a field even though it is empty, but "$@" need not be one.
  if (in_.peek() == '"') literal_at_end(word, true);
  if (within != Within::delimiter) return scan_word(word, Within::double_quotes, true);
  for (int unused = 0; !ends_word(in_.peek(), Within::double_quotes, unused);) {
    const int c = in_.take_raw();
    if (c == '\\') {
      scan_backslash(word, within, true);
    } else {
      literal_at_end(word, true) += static_cast<char>(c);
    }
  }
}

std::string Parser::single_quoted(bool with_escapes) {
  return awaiting("'", [&] {
    std::string text;
    for (int c = in_.take_raw(); c != '\''; c = in_.take_raw()) {
      if (c == Scanner::end) in_.fail("Unterminated quoted string");
      if (c != '\0') text += static_cast<char>(c);
      if (with_escapes && c == '\\') text += static_cast<char>(in_.take_raw());
    }
    return text;
  });
}

void Parser::scan_dollar(ast::Word& word, bool quoted) {
  if (in_.take_if('{')) return word.push_back({braced_parameter(quoted), quoted});
  if (in_.take_if('(')) {
    if (!in_.take_if('(')) return word.push_back({substitution(), quoted});
    ast::Arithmetic arithmetic;
    scan_word(arithmetic.expression, Within::arithmetic, true);
    return word.push_back({std::move(arithmetic), quoted});
  }
  if (!quoted && in_.take_if('\'')) {
    std::string text;
    decode_escapes(single_quoted(true), EscapeStyle::dollar_quotes, text);
    literal_at_end(word, true).append(text, 0, text.find('\0'));
    return;
  }
  std::string name = parameter_name(false);
  if (name.empty()) {
    literal_at_end(word, quoted) += '$';
  } else {
    word.push_back({ast::Parameter{std::move(name)}, quoted});
  }
}

std::string Parser::parameter_name(bool braced) {
  std::string name;
  const int first = in_.peek();
  if (starts_name(first)) {
    while (continues_name(in_.peek())) name += static_cast<char>(in_.take());
  } else if (is_digit(first) || is_one_of(first, "@*#?-$!")) {
    do name += static_cast<char>(in_.take());
    while (braced && is_digit(first) && is_digit(in_.peek()));
  }
  return name;
}

ast::Parameter Parser::braced_parameter(bool quoted) {
  using Form = ast::Parameter::Form;
  ast::Parameter result{parameter_name(true)};
  // ${#?} is a length, but ${#?word} and ${#-word} are about $#.
  const int next = in_.peek();
  if (result.name == "#" &&
      (continues_name(next) || (is_one_of(next, "@*#?-$!") && in_.peek_raw(1) == '}'))) {
    result.name = parameter_name(true);
    result.form = Form::length;
  }
  if (!result.name.empty() && in_.take_if('}')) return result;

  const bool may_have_operand = !result.name.empty() && result.form == Form::plain;
  result.form = Form::malformed;
  result.colon = in_.take_if(':');
  const int sign = in_.peek();
  if (may_have_operand && is_one_of(sign, "-=?+")) {
    constexpr std::array forms{Form::fallback, Form::assign, Form::require, Form::alternate};
    result.form = forms[std::string_view("-=?+").find(static_cast<char>(in_.take()))];
  } else if (may_have_operand && !result.colon && is_one_of(sign, "#%")) {
    result.form = in_.take() == '#' ? Form::trim_prefix : Form::trim_suffix;
    result.longest = in_.take_if(static_cast<char>(sign));
    quoted = false;  // Double quotes around the whole do not quote the pattern.
  }
  scan_word(result.operand, Within::braces, quoted);
  return result;
}

ast::Substitution Parser::substitution() {
  // We are in the middle of scanning a token of the enclosing command.
  Token enclosing = std::move(token_);
  const std::size_t enclosing_end = previous_end_;
  std::vector<HereDocument> postponed = std::exchange(here_documents_, {});
  ast::CommandPtr commands = awaiting(")", [&] {
    advance();
    return list(false);
  });
  if (!at(")")) unexpected(")");
  std::ranges::move(here_documents_, std::back_inserter(postponed));
  here_documents_ = std::move(postponed);
  previous_end_ = enclosing_end;
  token_ = std::move(enclosing);
  return {std::move(commands)};
}

ast::Substitution Parser::backquotes(bool in_double_quotes) {
  const std::uint32_t line = in_.line();
  std::string& text = context_.inner_texts.emplace_back();
  for (int c = in_.take(); c != '`'; c = in_.take()) {
    if (c == Scanner::end) in_.fail("EOF in backquote substitution");
    if (c == '\\' && is_one_of(in_.peek_raw(), in_double_quotes ? "$`\\\"" : "$`\\")) c = in_.take_raw();
    text += static_cast<char>(c);
  }
  charge(4 * text.size());
  Parser inner({text, line, false}, context_);
  inner.advance();
  ast::CommandPtr commands = inner.list(false);
  if (inner.token_.kind != Token::Kind::end) inner.unexpected();
  return {std::move(commands)};
}

}  // namespace vproc::shell
