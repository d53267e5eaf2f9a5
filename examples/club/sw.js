// Serves the files that member.js has kept, so that the page opens at once, and with no signal.
addEventListener("fetch", (event) => {
  if (!event.request.headers.has("Club-Refresh")) event.respondWith(caches.match(event.request).then((kept) => kept ?? fetch(event.request)));
});
