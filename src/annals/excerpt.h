// Reads the history's files for a client that cannot see them. It blocks, and throws as volume.h does.
#pragma once

#include <string>

#include "history/book.h"

namespace vproc::annals {

std::string read_excerpt(const history::Shelfmark& book, const history::Excerpt& wanted);

}  // namespace vproc::annals
