#include "keeper/mappings.h"

#include <algorithm>

namespace vproc::keeper {
namespace {

// The frame cannot go to the other mappers.
Sought mapping_of(const SharedFile& file) {
  return {.aim = Sought::Aim::map,
          .thing = Thing::at(file.path),
          .only_asks = true,
          .file = FileNumber{file.mount ^ file.birth, file.inode}};
}

}  // namespace

bool Mappings::follow(Kernel& kernel, Vproc& self, const std::vector<SharedFile>& files) {
  std::erase_if(listings_, [&](const Listing& listing) {
    if (!*listing.is_done || std::ranges::count(files, listing.file) != 0) return false;
    for (std::string& name : mapping_of(listing.file).names()) self.note(Unmapped{std::move(name)});
    return true;
  });
  for (const SharedFile& file : files) {
    if (std::ranges::count(listings_, file, &Listing::file) != 0) continue;
    const auto listed = [&self,
                         is_done = listings_.emplace_back(Listing{file}).is_done](std::optional<Error>) {
      *is_done = true;
      self.wake();
    };
    kernel.hooks().ties->seek(self, mapping_of(file), lifetime_.guard(listed));
  }
  return std::ranges::all_of(listings_, [](const Listing& listing) { return *listing.is_done; });
}

}  // namespace vproc::keeper
