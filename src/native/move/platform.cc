#include "native/move/platform.h"

#include <cpuid.h>
#include <fmt/format.h>

#include <bit>
#include <fstream>

#include "native/trace/task.h"

namespace vproc::native {
namespace {

enum Register : std::uint8_t { eax, ebx, ecx, edx };

std::uint32_t cpuid(unsigned leaf, unsigned subleaf, Register which) {
  std::array<unsigned, 4> values{};
  __get_cpuid_count(leaf, subleaf, &values[eax], &values[ebx], &values[ecx], &values[edx]);
  return values.at(which);
}

constexpr std::uint32_t bits(std::initializer_list<int> numbers) {
  std::uint32_t mask = 0;
  for (const int number : numbers) mask |= 1U << number;
  return mask;
}

struct FeatureWord {
  unsigned leaf, subleaf;
  Register which;
  std::uint32_t instructions;  // The other bits are for kernels and hypervisors.
};

constexpr std::array<FeatureWord, 7> feature_words{{
    {1, 0, ecx, bits({0, 1, 9, 12, 13, 19, 20, 22, 23, 25, 26, 28, 29, 30})},  // SSE3 to AVX, FMA, AES
    {7, 0, ebx,
     bits({0, 3, 5, 8, 11, 16, 17, 18, 19, 21, 23, 24, 28, 29, 30, 31})},  // BMI, AVX2, AVX-512, SHA
    {7, 0, ecx, bits({1, 5, 6, 8, 9, 10, 11, 12, 14, 22, 27, 28})},        // VBMI, GFNI, VAES, VNNI
    {7, 0, edx, bits({8, 14, 23})},                                        // SERIALIZE, FP16
    {7, 1, eax, bits({4, 5})},                                             // AVX-VNNI, BF16
    {0xd, 1, eax, bits({0, 1})},                                           // XSAVEOPT, XSAVEC
    {0x80000001, 0, ecx, bits({0, 5, 6, 8, 11, 16, 21})},                  // LZCNT, SSE4a, XOP, FMA4
}};

Platform examine() {
  Platform platform;
  for (std::size_t i = 0; i < feature_words.size(); ++i) {
    const FeatureWord& word = feature_words.at(i);
    platform.features.at(i) = cpuid(word.leaf, word.subleaf, word.which) & word.instructions;
  }
  if ((cpuid(1, 0, ecx) & bit_OSXSAVE) != 0) {
    std::uint32_t low = 0, high = 0;
    asm("xgetbv" : "=a"(low), "=d"(high) : "c"(0));
    platform.saved_registers = std::uint64_t{high} << 32 | low;
    platform.save_area_size = cpuid(0xd, 0, ebx);
  }
  std::ifstream("/proc/sys/kernel/random/boot_id") >> platform.boot;
  return platform;
}

}  // namespace

const Platform& Platform::here() {
  static const Platform platform = examine();
  return platform;
}

void Platform::require_all_of(const Platform& source) const {
  for (std::size_t i = 0; i < features.size(); ++i) {
    const std::uint32_t missing = source.features.at(i) & ~features.at(i);
    if (missing == 0) continue;
    const FeatureWord& word = feature_words.at(i);
    throw Refusal(
        fmt::format("the destination's CPU lacks instructions that it may use (CPUID {:#x}.{} e{}x bit {})",
                    word.leaf, word.subleaf, static_cast<char>('a' + word.which), std::countr_zero(missing)));
  }
  if (source.saved_registers != saved_registers || source.save_area_size != save_area_size) {
    throw Refusal("the destination's CPU has other vector registers");
  }
}

}  // namespace vproc::native
