#include "native/process/news_table.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <fstream>
#include <sstream>

namespace vproc::native {
namespace {

using Role = NewsRule::Role;

TEST(NewsTable, HasEveryCallInTheKernelsHeader) {
  std::ifstream header("/usr/include/x86_64-linux-gnu/asm/unistd_64.h");
  int calls = 0;
  for (std::string line; std::getline(header, line);) {
    std::string directive, name;
    long number = 0;
    if (!(std::istringstream(line) >> directive >> name >> number) || !name.starts_with("__NR_")) continue;
    EXPECT_NE(news_rule(number).role, Role::unlisted) << name;
    ++calls;
  }
  EXPECT_GT(calls, 300);
}

TEST(NewsTable, WhatItDoesNotKnowIsNews) {
  EXPECT_EQ(news_rule(511).role, Role::unlisted);
  EXPECT_EQ(news_rule(1 << 30).role, Role::unlisted);
  EXPECT_EQ(news_rule(-1).role, Role::unlisted);
  EXPECT_EQ(carrier_of(Description::Kind::file, 0), Carrier::channel);
}

TEST(NewsTable, FcntlLocksOnlyByItsLockCommands) {
  EXPECT_EQ(news_rule(SYS_fcntl, F_OFD_SETLKW).role, Role::locks);
  EXPECT_EQ(news_rule(SYS_fcntl, F_GETFL).role, Role::uses);
}

}  // namespace
}  // namespace vproc::native
