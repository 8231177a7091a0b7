// Shows one slot at a time. Without this script, the page shows them all.
function show(hash) {
  const slots = [...document.querySelectorAll(".slot")];
  const chosen = slots.find((slot) => `#${slot.id}` === hash) ?? slots[0];
  for (const slot of slots) slot.classList.toggle("shown", slot === chosen);
  for (const tab of document.querySelectorAll("nav a")) {
    tab.classList.toggle("shown", tab.hash === `#${chosen.id}`);
  }
}

for (const tab of document.querySelectorAll("nav a")) {
  tab.addEventListener("click", (click) => {
    click.preventDefault();
    history.replaceState(null, "", tab.hash);
    show(tab.hash);
  });
}
document.body.classList.add("tabbed");
show(location.hash);
