// The grammar of POSIX XCU 2.10, by recursive descent. Tokens are in tokens.cc, and the insides of words
// in words.cc: the three are one class because a word may contain commands.
#pragma once

#include <deque>

#include "shell/syntax/ast.h"
#include "shell/syntax/scanner.h"

namespace vproc::shell {

bool is_reserved_word(std::string_view word);

// Methods throw SyntaxError or Incomplete.
class Parser {
 public:
  static constexpr std::size_t bytes_per_node = 256;

  // What the parsers of one command share: backquotes and here-documents get parsers of their own.
  struct Context {
    const Aliases* aliases = nullptr;
    Aliases used;                         // With only these, the same text parses the same way again.
    std::deque<std::string> inner_texts;  // The tree points into these.
    int depth = 0;
    std::size_t bytes = 0;  // About how much memory the tree and its code will take, or as many ns of work.
  };

  Parser(Scanner scanner, Context& context) : in_(std::move(scanner)), context_(context) {}

  // Reads up to and including the newline that ends a command, and its here-documents.
  ast::CommandPtr complete_command();
  // Reads all the text as the body of a here-document, as prompts are read too.
  ast::Word expandable_text();
  const Scanner& scanner() const { return in_; }

 private:
  struct Token {
    enum class Kind : std::uint8_t { word, symbol, redirection, newline, end } kind = Kind::end;
    ast::Word word;
    std::string_view symbol;  // Of a redirection too.
    std::optional<int> descriptor;
    bool may_be_alias = false;  // Wherever it stands.
    std::size_t begin = 0;
    std::uint32_t line = 0;
  };
  struct HereDocument {
    std::string delimiter;
    bool strip_tabs = false, expand = true;
    std::shared_ptr<ast::Word> body;
  };
  // Where the characters of a word stand, which decides what ends it and what quotes mean.
  enum class Within : std::uint8_t { word, delimiter, double_quotes, here_document, braces, arithmetic };
  // Bounds the depth of the C++ stack, for the compiler and the tree's destructor as well.
  class Nesting {
   public:
    explicit Nesting(Parser& parser);
    ~Nesting() { --depth_; }
    Nesting(const Nesting&) = delete;

   private:
    int& depth_;
  };

  // parser.cc
  void charge(std::size_t bytes);
  ast::CommandPtr list(bool top_level);
  ast::CommandPtr body(std::string_view closer);
  ast::CommandPtr and_or();
  ast::CommandPtr pipeline();
  ast::CommandPtr command();
  void simple_or_function(ast::Command& command);
  bool compound(ast::Command& command);
  ast::If if_clause();
  ast::For for_clause();
  ast::Case case_clause();
  ast::Redirection redirection();
  ast::CommandPtr start_command() const;
  void end_command(ast::Command& command) const;
  bool at_end_of_list() const;

  // tokens.cc
  void advance(Within within = Within::word);
  void scan_token(Within within);
  void scan_symbol();
  void expand_aliases(bool command_position, Within within = Within::word);
  void skip_newlines();
  void seek_command();
  bool at(std::string_view symbol_or_reserved_word) const;
  bool accept(std::string_view symbol_or_reserved_word);
  void expect(std::string_view symbol_or_reserved_word);
  ast::Word take_word();
  [[noreturn]] void unexpected(std::string_view expecting = {}) const;
  void read_here_documents();
  std::string here_document_text(const HereDocument& document);

  // words.cc
  void scan_word(ast::Word& word, Within within, bool quoted);
  bool ends_word(int c, Within within, int& parentheses);
  void scan_backslash(ast::Word& word, Within within, bool quoted);
  void scan_double_quotes(ast::Word& word, Within within);
  std::string single_quoted(bool with_escapes);
  void scan_dollar(ast::Word& word, bool quoted);
  std::string parameter_name(bool braced);
  ast::Parameter braced_parameter(bool quoted);
  ast::Substitution substitution();
  ast::Substitution backquotes(bool in_double_quotes);

  Scanner in_;
  Context& context_;
  Token token_;
  std::size_t previous_end_ = 0;
  std::vector<HereDocument> here_documents_;
};

// Runs `parse`. If the text ends inside it, notes that nothing will change before `closer` has been read,
// which spares a script on standard input from being parsed again after each of its lines.
template <class Parse>
auto awaiting(std::string_view closer, Parse parse) {
  try {
    return parse();
  } catch (Incomplete& incomplete) {
    if (incomplete.awaited.empty()) incomplete.awaited = closer;
    throw;
  }
}

}  // namespace vproc::shell
