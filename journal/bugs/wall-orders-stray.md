# The wall's orders strayed from their question and their dialog

**Found by** an independent check of the wall, in Chromium.

**How it showed.** A double click on **End now** ended the match, since **Yes** came under the pointer. A second try after an unknown extension counted twice. Two **End now**s showed only
"Refused". An outcome appeared in whichever dialog was open.

**Cause.** The page had one outcome and no notion of an order under way, and counted each extension from the end then shown.

**Fix.** Each dialog keeps its own progress, and its buttons rest meanwhile. The second click of a double one presses no button. After an unknown outcome, an extension counts from the same end.

**Tests.** `web/test/orders.js`: all four scenes failed before, and pass.

**Cost.** A reload of the page forgets the unknown extension. The question still names the new end.
