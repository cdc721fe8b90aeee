#include "cli/emptied_output.h"

#include <fstream>

#include "cli/report.h"

namespace vproc::cli {

namespace fs = std::filesystem;

EmptiedOutput::EmptiedOutput(fs::path path) : path_(std::move(path)) {
  constexpr std::uintmax_t longest = 64 << 20;
  std::error_code error;
  const std::uintmax_t size = fs::file_size(path_, error);
  if (error) return;
  size_ = size;
  if (size > longest) return;
  text_.resize(size);
  if (!std::ifstream(path_, std::ios::binary).read(text_.data(), std::ssize(text_))) text_.clear();
}

void EmptiedOutput::put_back() const {
  std::error_code error;
  if (size_ == 0 || fs::file_size(path_, error) != 0) return;
  std::ofstream file(path_, std::ios::binary | std::ios::app);
  if (text_.empty() || !(file << text_ << std::flush)) warn("the file of --output had been emptied already");
}

}  // namespace vproc::cli
