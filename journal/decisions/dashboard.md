# The dashboard under failures and interaction

The page replaced its whole content each second, which reset the focus. To protect a text selection it skipped
updates, so a click on another job changed nothing, and the download button still belonged to the first job.

| Problem | Options | Choice |
|---|---|---|
| Updates | Restore focus and selection after each replacement; vendor a DOM library; patch the nodes in 30 lines | Patching. It also keeps scroll positions. |
| The serving replica dies | Navigate to another one; fetch from the others with CORS | CORS. A script cannot tell a dead replica from an unaccepted certificate, so navigation could end on an error page. In Chromium, the fetch works only after the user has accepted that replica's certificate, so the page otherwise offers links that pass the token. |
| Lost workers | Compare counts in the browser; record departures in the scheduler | The scheduler. Counts cannot tell SIGTERM from a crash, and miss what happened before the page was opened. |
| The first solution flattens the chart | Omit the first 5% of the run, as before; show it, and add a logarithmic gap chart | The latter. On a rail model of 8,000 columns the first solution cost 3.8 times the one at 30 s, and only the gap chart shows the progress after 5 s. |
| Tables at 390 px | Scroll; wrap labelled cells | Wrapping. Scrolling passed a test for line breaks, but the screenshot showed 100000000 cut to 1000. |

The estimate extended the gap's fall in the second half of the run linearly, up to the last history point. One better
solution therefore promised an end, and a stall did not withdraw it. It now uses only the bound, up to the present, and assumes
that gains keep shrinking at the worse of two measured ratios. It was checked on synthetic curves (linear, logarithmic, hyperbolic, a
step); its accuracy on real runs has not been measured.
