// For requests that are answered at once, and repeated until what they ask for has come about.
#pragma once

#include <thread>

#include "client/client.h"

namespace vproc::cli {

// Repeats a request until `is_final` likes its reply, or the time is up, and gives the last answer.
template <class Request, class IsFinal>
client::Answer<typename Request::Reply> follow(Request request, double seconds, IsFinal is_final) {
  using Clock = std::chrono::steady_clock;
  const auto began = Clock::now();
  return client::Client::connect().and_then([&](const auto& client) {
    for (;; std::this_thread::sleep_for(40ms)) {
      auto answer = client->call(request);
      if (!answer || is_final(*answer) || Clock::now() - began > seconds * 1s) return answer;
      if constexpr (requires { request.view; }) request.view = answer->view;
    }
  });
}

}  // namespace vproc::cli
