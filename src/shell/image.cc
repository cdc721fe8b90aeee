#include "shell/image.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc::shell {
namespace {

// Raise it whenever State changes, or the compiler gives different code for the same text.
constexpr std::uint32_t image_version = 5;

enum class ImageKind : std::uint8_t { shell, sleep, need, each };

std::uint32_t checksum(std::string_view bytes) {
  return static_cast<std::uint32_t>(XXH3_64bits(bytes.data(), bytes.size()));
}

template <class T>
concept OfStreams = std::is_same_v<T, Stream> || std::is_same_v<T, Descriptors> || std::is_same_v<T, Io>;

// Saver and Loader walk plain structs as Writer and Reader do, but also know about pointers and streams.
struct Saver {
  template <class T>
  void operator()(const T& value) {
    if constexpr (OfStreams<T>) {
      services.streams.save(out, value);
    } else if constexpr (wire::is_a<T, std::shared_ptr>) {
      out.shared(value, *this);
    } else if constexpr (wire::is_a<T, std::unique_ptr>) {
      out(value != nullptr);
      if (value != nullptr) (*this)(*value);
    } else if constexpr (wire::is_a<T, std::vector>) {
      out(value.size());
      for (const auto& item : value) (*this)(item);
    } else if constexpr (wire::is_a<T, std::variant>) {
      out(value.index());
      std::visit(*this, value);
    } else if constexpr (std::is_aggregate_v<T>) {
      boost::pfr::for_each_field(value, [this](const auto& field) { (*this)(field); });
    } else {
      out(value);
    }
  }
  void operator()(const Code& code) { out(code.identity); }
  void operator()(const Functions& functions) {
    out(functions.table().size());
    for (const auto& [name, function] : functions.table()) (*this)(function);
  }

  Writer& out;
  Services& services;
};

struct Loader {
  template <class T>
  void operator()(T& value) {
    if constexpr (wire::is_a<T, std::shared_ptr>) {
      value = in.shared<typename T::element_type>([&] {
        auto object = std::make_shared<std::remove_const_t<typename T::element_type>>();
        (*this)(*object);
        return object;
      });
    } else if constexpr (wire::is_a<T, std::unique_ptr>) {
      if (in.take<bool>()) (*this)(*(value = std::make_unique<typename T::element_type>()));
    } else if constexpr (wire::is_a<T, std::vector>) {
      const std::size_t count = in.length();
      value.reserve(std::min<std::size_t>(count, 4096));
      while (value.size() < count && in.ok()) (*this)(value.emplace_back());
    } else if constexpr (wire::is_a<T, std::variant>) {
      alternative(value, in.varint());
    } else if constexpr (std::is_aggregate_v<T>) {
      boost::pfr::for_each_field(value, [this](auto& field) { (*this)(field); });
      if (!is_sound(value)) in.reject();
    } else {
      in(value);
    }
  }
  void operator()(Stream& stream) { stream = services.streams.restore_stream(in); }
  void operator()(Descriptors& descriptors) { descriptors = services.streams.restore_descriptors(in); }
  void operator()(Io& io) { io = services.streams.restore_io(in); }
  void operator()(Variables& variables) { variables.read(in, services.environments); }
  void operator()(CodePtr& code) {
    code = in.shared<const Code>([&] {
      CodePtr restored = services.library.restore(in.take<std::string_view>());
      if (restored == nullptr) in.reject();
      return restored;
    });
  }
  void operator()(Functions& functions) {
    for (std::size_t left = in.length(); left > 0 && in.ok(); --left) {
      Function function;
      (*this)(function);
      if (in.ok()) functions.define(std::move(function));
    }
  }

  template <std::size_t I = 0, class Variant>
  void alternative(Variant& value, std::uint64_t index) {
    if constexpr (I == std::variant_size_v<Variant>) {
      in.reject();
    } else if (index == I) {
      (*this)(value.template emplace<I>());
    } else {
      alternative<I + 1>(value, index);
    }
  }

  // What the interpreter relies on without checking.
  static bool is_sound(const auto& /*anything*/) { return true; }
  static bool is_sound(const Function& f) { return f.code != nullptr && f.index < f.code->functions.size(); }
  static bool is_sound(const Variable& variable) { return variable.hash == hash_of(variable.name); }
  static bool is_sound(const Arguments& a) {
    return a.shifted <= (a.all != nullptr ? a.all->words.size() : 0);
  }
  static bool is_sound(const Input& input) { return input.offset <= input.text.size(); }
  static bool is_sound(const Scope::Replaced& replaced) { return replaced.descriptor >= 0; }
  static bool is_sound(const Effect& effect) { return static_cast<bool>(effect.io); }
  static bool is_sound(const Trap& trap) { return trap.signal <= max_signal; }
  static bool is_sound(const Foreground& foreground) { return !foreground.job.members.empty(); }
  static bool is_sound(const Globbing& globbing) { return globbing.next <= globbing.fields.size(); }
  static bool is_sound(const OpenWords& open) {
    return std::ranges::is_sorted(open.marks, {}, &OpenWords::Mark::start) &&
           (open.marks.empty() || open.marks.back().start <= open.text.size()) &&
           std::ranges::none_of(open.marks, [](auto mark) { return mark.mode > WordMode::fields; });
  }
  static bool is_sound(const NeedState& need) { return !need.shell.arguments.list().empty(); }
  static bool is_sound(const EachState& each) {
    const Batch& batch = each.batch;
    return !each.shell.arguments.list().empty() && batch.shot.options.labels &&
           batch.children.size() <= batch.shot.chunks.size() && (batch.inherited || batch.children.empty()) &&
           (!batch.passing || batch.passing->left <= batch.children.size());
  }
  static bool is_sound(const State& state) {
    return state.functions != nullptr && state.settings != nullptr && state.due_signal <= max_signal;
  }

  Reader& in;
  Services& services;
};

template <class... T>
void save(Writer& image, ImageKind kind, Services& services, const T&... parts) {
  const std::size_t start = image.written().size();
  image.together([&] {
    image(image_version, kind);
    (Saver{image, services}(parts), ...);
  });
  image(checksum(image.written().substr(start)));
}

}  // namespace

void save_image(Writer& image, const State& state, Services& services) {
  save(image, ImageKind::shell, services, state);
}

void save_image(Writer& image, const State& state, const Wish& wish, Services& services) {
  save(image, ImageKind::need, services, state, wish);
}

void save_image(Writer& image, const State& state, const Batch& batch, Services& services) {
  save(image, ImageKind::each, services, state, batch);
}

void save_image(Writer& image, const SleepState& state, Services& services) {
  save(image, ImageKind::sleep, services, state);
}

std::optional<Image> load_image(Reader& image, Services& services) {
  const std::string_view start = image.rest();
  std::optional<Image> state(std::in_place);
  if (image.take<std::uint32_t>() != image_version) image.reject();
  Loader{image, services}(*state);
  const std::uint32_t expected = checksum(start.substr(0, start.size() - image.rest().size()));
  if (image.take<std::uint32_t>() != expected) image.reject();
  if (!image.ok()) state.reset();
  return state;
}

}  // namespace vproc::shell
