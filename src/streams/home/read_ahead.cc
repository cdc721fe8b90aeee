#include "streams/home/read_ahead.h"

#include <unistd.h>

namespace vproc::streams {
namespace {

constexpr Duration block_life = 10ms;
constexpr std::uint32_t lines_before_a_block = 2;

}  // namespace

ReadAhead::ReadAhead(Timers& timers)
    : timer_(timers, [this] {
        for (const auto& [id, reading] : std::exchange(files_, {})) {
          if (const auto home = reading.home.lock()) seek_back(home, reading.bytes.size());
        }
      }) {}

bool ReadAhead::read(const std::shared_ptr<Home>& home, const Read& read,
                     const FileCallback<std::string>& done, const std::function<void(Home&)>& resume) {
  timer_.set_within(block_life);
  Reading& reading = files_.try_emplace(home->id, Reading{home, home->open->job.id}).first->second;
  if (!reading.bytes.empty()) {
    std::string line = reading.bytes.take(read.limit, read.until);
    if (reading.bytes.empty()) --home->open->reads_ahead;
    done(std::move(line));
    return true;
  }
  if (++reading.lines <= lines_before_a_block) return false;

  home->open->is_fetching = true;
  ++home->open->reads_ahead;
  const auto fetched = [=, this, weak = std::weak_ptr(home)](const OrErrno<std::string>& block) {
    const auto still_open = weak.lock();
    if (still_open == nullptr) return;
    ByteQueue bytes;
    bytes.push(block.value_or(""));
    const std::string line = bytes.take(read.limit, read.until);
    still_open->open->is_fetching = false;
    on_block(still_open, bytes.view());
    done(block.map([&](const std::string&) { return line; }));
    resume(*still_open);
  };
  home->open->file->read(chunk_size, Until::any, lifetime_.guard(fetched));
  return true;
}

void ReadAhead::on_block(const std::shared_ptr<Home>& home, std::string_view bytes) {
  const auto reading = files_.find(home->id);
  if (bytes.empty()) {
    --home->open->reads_ahead;
  } else if (reading == files_.end()) {
    seek_back(home, bytes.size());  // It was to be put back while it was on its way.
  } else {
    reading->second.bytes.push(bytes);
  }
}

void ReadAhead::seek_back(const std::shared_ptr<Home>& home, std::size_t count) {
  if (count == 0) return;
  home->open->file->seek(-static_cast<std::int64_t>(count), SEEK_CUR,
                         [weak = std::weak_ptr(home)](const auto&) {
                           if (const auto still_open = weak.lock()) --still_open->open->reads_ahead;
                         });
}

void ReadAhead::put_back(const Home& home) {
  const auto reading = files_.extract(home.id);
  if (!reading) return;
  if (const auto still_open = reading.mapped().home.lock())
    seek_back(still_open, reading.mapped().bytes.size());
}

void ReadAhead::put_back_all(JobId job) {
  std::vector<std::shared_ptr<Home>> homes;
  for (const auto& [id, reading] : files_) {
    if (reading.job == job && !reading.home.expired()) homes.push_back(reading.home.lock());
  }
  for (const std::shared_ptr<Home>& home : homes) put_back(*home);
}

}  // namespace vproc::streams
