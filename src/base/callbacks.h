// Ways to put callbacks together.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>

namespace vproc {

// For std::visit.
template <class... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};
template <class... Handlers>
Overloaded(Handlers...) -> Overloaded<Handlers...>;

// Makes `hook` call `listener` too, after whatever it calls now.
template <class... Arguments, class Listener>
void add_listener(std::function<void(Arguments...)>& hook, Listener listener) {
  hook = [earlier = std::move(hook), listener = std::move(listener)](Arguments... arguments) {
    if (earlier) earlier(arguments...);
    listener(arguments...);
  };
}

// A callback that runs `done` at the last of `calls` calls. Its copies share the count.
template <class Done>
auto after_all(std::size_t calls, Done done) {
  return [left = std::make_shared<std::size_t>(calls), done = std::move(done)](const auto&...) {
    if (--*left == 0) done();
  };
}

}  // namespace vproc
